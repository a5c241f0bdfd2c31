# XF17. A dropped `controller` frame was not repeated

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** The port was blocked for a second around a take, while no command was sent. All 100 later commands passed as the old console's.

**Cause.** That of [XL16](XL16-dropped-frame-names-the-old-console-for-good.md).

**Fix.** Each message's frame names its console, in bytes 2 and 3. For programs that read only kind 9, a crane also sends that again before a send, [unless its socket has a backlog](ZL1-repeated-controller-frames-crowd-out-commands.md).

**Cost.** A crane that names its controller sends up to twice the datagrams to a framed reader on its own host. A program that reads only kind 9 can still be misled if just that frame is dropped.

**Test.** `a_command_names_its_console_and_follows_that_name_although_the_frames_of_the_take_were_missed`.
