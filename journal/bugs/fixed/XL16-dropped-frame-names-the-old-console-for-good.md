# XL16. If a firewall dropped the frames of a take, the old console stayed named

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The port was blocked for half a second around the take. All 100 later commands came with the old console named.

**Cause.** A socket counted as told once the send had returned.

**Fix.** Each message's frame names its console, in bytes 2 and 3. For programs that read only kind 9, a crane also sends that again before a send, [unless its socket has a backlog](ZL1-repeated-controller-frames-crowd-out-commands.md).

**Cost.** A crane that names its controller sends up to twice the datagrams to a framed reader on its own host. A program that reads only kind 9 can still be misled if just that frame is dropped.

**Test.** `a_command_names_its_console_and_follows_that_name_although_the_frames_of_the_take_were_missed`.
