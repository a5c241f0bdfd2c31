# VC2. New UDP sockets were refused after a change of control

Status: fixed

Found by the outside test of the fixes of readers and sockets (a model).

**How it showed.** After 8,000 polls, a release and a take, 106 of 400 new sockets got "connection refused".

**Cause.** A flow was known only by its ports, and the kernel gives a new socket the port of a closed one.

**Fix.** The console [asks its kernel](../../decisions/writes-without-control.md#a-flow-must-be-able-to-begin-again) which socket has sent each datagram, and tells the crane. Another socket is another flow.

**Cost.** One `sock_diag` question and 8 bytes for each datagram from the console's host to the crane. It was not timed.

**Test.** `a_new_socket_of_the_console_may_have_the_port_of_an_ended_flow_once_the_old_one_is_closed`. It failed before the fix.

**What no fix can mend.** The sockets of other hosts, and a new client on the crane: see [Z6](../limits/Z6-repeats-in-the-tunnel-bring-old-writes.md).
