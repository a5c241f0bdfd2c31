# XL14. On another host, the first command after a take came under the old console's name

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A PLC's socket was closed during the take. A second later the new console's first command had no frame of kind 9 before it.

**Cause.** Any such frame since the last message counted as just sent, however old it was.

**Fix.** Each message's frame names its console, in bytes 2 and 3. For programs that read only kind 9, a crane also sends that again before a send, [unless its socket has a backlog](ZL1-repeated-controller-frames-crowd-out-commands.md).

**Cost.** A crane that names its controller sends up to twice the datagrams to a framed reader on its own host. A program that reads only kind 9 can still be misled if just that frame is dropped.

**Test.** `a_command_names_its_console_and_follows_that_name_although_the_frames_of_the_take_were_missed`.
