# VF3a. A closed socket's old write passed as the next socket's

Status: fixed

Found by a test that was written for VF3.

**How it showed.** After a release and a take, an ended flow's socket repeated its write and was closed. A new socket took its port at once, and the old write reached the crane, in one of two runs.

**Cause.** The kernel names the socket that has the port when a datagram is read. The console doubted that only if it had refused another datagram of the same batch.

**Fix.** Only a datagram that was sent after the old socket was seen to be closed begins a new flow. The console looks at each change of control, and when it finds another socket at the port.

**Cost.** If the old socket was open at the change, its successor's first datagram is dropped. A change asks once for all of the host's UDP sockets, if that peer has such flows. It was not timed.

**Test.** `a_socket_for_each_command_goes_on_at_a_fixed_port_if_it_is_bound_to_the_device`.
