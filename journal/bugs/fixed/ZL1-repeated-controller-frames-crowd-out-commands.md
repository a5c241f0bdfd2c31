# ZL1. Repeated frames of kind 9 took half of a program's socket

Status: fixed

Found by the outside test of the gateways' fixes (a model). The fix of [XL16](XL16-dropped-frame-names-the-old-console-for-good.md) had caused it, and no release had it.

**How it showed.** A crane's program with a default socket got 1,200 of 1,500 commands, in bursts of 150. The losses had numbers.

**Cause.** Kind 9 was repeated before each send, and the kernel charges it as much as a short command.

**Fix.** A socket of the crane's host gets a repeat only if it is empty, or behind the frame of an event, and at most four until it is empty again. They count against its reserve for the last frames.

**Cost.** Up to half of that reserve. In a socket of less than the default size, up to four repeats can still take a message's room.
A program that reads only kind 9, and has missed the frames of a take and the first repeat, is misled until it has caught up.

**Test.** `repeats_of_the_controllers_name_leave_the_room_in_a_socket_to_the_commands`.
