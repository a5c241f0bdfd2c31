# R4. A stop drops what waits in the gateway, and calls that clean

Status: fixed

**How it showed.** 5,000 datagrams reached a gateway while the process was held up, and then SIGTERM or a reload came. 2,440 got no number, and the epoch ended as clean (`stop_with_backlog.py`).

**The cause.** A closing stream read its socket once, which takes at most 256 datagrams.

**The fix.** The kernel is told only to count what comes from now on, and the socket is read to its end. The counted datagrams are numbered too.

**A9.** Two-way UDP had the same fault, and has the same fix, for the clients' socket and for those towards the server.

**The tunnel** did not show the fault: a worker read all its queue of the device in the turn before it closed anything. (H12 has since made that queue longer; see its attack.) But another worker may hold packets for the
same peer, and nothing ordered the two. A stop or a reload now first waits for the turns of all workers. That race was found by reading, and nine runs did not hit it.

**The tests.** `what_waits_in_a_socket_at_a_stop_or_a_removal_gets_its_number` has both kinds of gateway and both signals. Before the fix its first case ended at 768 of 5,000.
`what_waits_in_the_device_at_a_stop_gets_its_number` passed before the fix too.

**The first cases again.** `stop_with_backlog.py`, also with `reload`, and `reloads.py two_way`: all 5,000 have a number.

**The cost.** The worker's other peers wait while it reads a full socket, of up to 4 MiB, once.

## The attack

**Found and fixed.** A two-way entry closed its clients' socket at a reload, and opened it again when the old connection had ended. Requests in between got neither a number nor a `refused` line.
That socket is now kept, as a gateway's is. Test: `the_clients_port_stays_open_while_a_reload_replaces_the_connection`, in which the kernel refused 28 sends before.

The tunnel's turns and the server's side of `read_to_end` were only read, and still have no test that fails without them.

**A third review** read how a two-way socket is kept across a reload, and found no fault.
