# G6. A program that misses the frame of kind 9 takes south's commands for north's

Status: fixed

Found by the outside test of connectors (a model).

**How it showed.** The crane's program stalled, its socket overflowed, and south took the crane. It then read about 4,400 of south's commands with north still named.

**Cause.** Each frame was sent once, with no look at the socket.

**Fix.** For a socket of this host, every frame but a message or a loss waits for room, and is sent again if the socket's drops rose meanwhile. No message overtakes it. A socket with a new cookie is told the controller before its first message.
Where the socket cannot be seen, a crane that has named a controller names it again before each message.

**Options that were rejected, by reasoning.** A repeat once a second: it leaves a second of commands under the wrong name. The console in each message's header: a program that follows the released manual does not read it, and may check that those bytes are zero.

**Cost.** A crane that has named a controller sends twice the datagrams to a framed gateway on another host. On a full socket that other threads send to, a frame can come twice.

**What stays open.** On another host the frame can be dropped and the next message kept. The program can see that from the epochs of the two. Kinds 3 to 7 can still be lost there.

**Tests.** `a_full_socket_gets_the_new_controller_and_epoch_before_their_first_message`, `a_socket_that_was_closed_at_a_change_of_control_is_told_of_it_once` and `a_crane_names_its_controller_before_each_message_for_a_socket_that_it_cannot_see`.
