# T12. A two-way reply reaches a client of another endpoint on the host

Status: fixed in part

**How it showed.** A tester found it, on real processes. Two endpoints of one host forwarded to one server, each with its own `RUNTIME_DIRECTORY`. The console of one restarted while the server was answering.
Clients of the other got 9, 10 and 5 wrong replies among 1,000. [O2](bug-O2-two-way-ports-after-a-boot.md) had noted the case, by reading.

**Cause.** A forgotten flow's socket was closed, so the kernel gave its port to anybody. The quarantine was only in a table that the other process did not have.

**Fix.** The socket stays bound through the quarantine, and discards what comes (`ports/held.rs`). That holds however the flow ends: with its epoch or its entry, by idleness, or for a new client. It binds other programs too.

**Tests.** `no_other_process_gets_the_port_of_a_forgotten_client` failed before. `a_port_stays_bound_through_its_quarantine_and_no_longer` came with the fix.

**A test that was wrong.** `nothing_reaches_a_client_from_a_stranger_or_for_a_client_from_before_a_restart` failed with the fix. To show that the old client was forgotten, it demanded that another process
can bind its port, which is this bug. It now demands that the port stays bound, and that the kernel has dropped the late reply there. Its faults and its other assertions are the same. A second reader has yet to check that.

**The first case.** `twoway_two_units.py`: 1,000 right and none wrong, 3 of 3.

**Cost.** One descriptor for each port in quarantine, and at most half of the limit on open files. The packaged units' limit of 65,536 covers all 24,000 ports. The server no longer gets an ICMP error for a late reply.
A reload that gives a gateway such a port fails until its quarantine is over, as it does while the client is active.

**What stays open.** Sockets close with their process, and beyond that half the oldest is closed early. Then only the table is left. Two containers may share nothing but the kernel's ports, so what one
that has died was using cannot be known to the other. A stop could wait for two minutes, but a crash cannot. No remedy was built. Expected failure: `an_endpoint_with_another_table_uses_no_port_of_one_that_has_stopped`.

## The attack

Nobody else has tried to break it yet.
