# T12. A two-way reply reaches a client of another endpoint on the host

Status: fixed for endpoints that run at the same time

**Why it was taken for a limit.** A reply names its client only by an address and a port. The kernel keeps a port from other processes only while a socket has it, and sockets close with their process. Two endpoints that share no file share
only the kernel. So the one that lives on cannot tell a port that the other has just left from one that was never used. It must use such ports, or serve nobody. That is no proof, since such endpoints still share abstract sockets.

**The default.** Endpoints of one user and one `RuntimeDirectory` share a table of ports, as the package's units do. A socket stays bound for its two minutes while its process lives, with no bound of 512 any more.
Sockets [close a few at a time](../../decisions/two-way-clients.md), which ends the stall. The expected failure asked for the impossible, and has been deleted.

**Endpoints of other users or directories.** The proof was once taken to cover them, but they do share `/dev/shm`. Each now also notes its ports in one table there, and takes a port that rests in it only if it finds no other.
Any user can write that table, so it only orders the ports, and can shut nobody out. It costs one more read and write for each new client.
Test: `an_endpoint_with_other_files_takes_no_port_of_one_that_has_stopped`, which fails with the old program.

**Containers on the host's network,** each with its own `/dev/shm`, sent 25 of 100 late replies astray. They do share abstract sockets. So each endpoint now tells the others there of each port that it takes, and of all its ports every 5 s (`ports/neighbours.rs`). They note those in their table of the host.
It costs a thread, and a datagram for each new client and neighbour. Test: `an_endpoint_that_shares_no_file_takes_no_port_of_a_neighbour_that_has_stopped`, which fails with the old program. The script holds.

**What no fix can mend.** An endpoint that starts with its own record just after another container has died finds nothing of that one, in any file or socket. It could only wait for two minutes at each start. A first start has its stand-in ports.

## Up to 0.2.0

**How it showed.** A black-box test found it, on real processes. Two endpoints of one host forwarded to one server, each with its own `RUNTIME_DIRECTORY`. The console of one restarted while the server was answering.
Clients of the other got 9, 10 and 5 wrong replies among 1,000. [O2](../limits/O2-two-way-ports-after-a-boot.md) had noted the case, by reading.

**Cause.** A forgotten flow's socket was closed, so the kernel gave its port to anybody. The quarantine was only in a table that the other process did not have.

**Fix.** The socket stays bound through the quarantine, and discards what comes (`ports/held.rs`). That holds however the flow ends: with its epoch or its entry, by idleness, or for a new client. It binds other programs too.

**Tests.** `no_other_process_gets_the_port_of_a_forgotten_client` failed before. `a_port_stays_bound_through_its_quarantine_and_no_longer` came with the fix.

**A test that was wrong.** `nothing_reaches_a_client_from_a_stranger_or_for_a_client_from_before_a_restart` failed with the fix. To show that the old client was forgotten, it demanded that another process
can bind its port, which is this bug. It now demands that the port stays bound, and that the kernel has dropped the late reply there. Its faults and its other assertions are the same. The black-box test, as a second reading, agreed that the old test was wrong and that the new one is as strict.

**The first case.** `twoway_two_units.py`: 1,000 right and none wrong, 3 of 3.

**Cost.** Up to 512 descriptors and ports for a process, and at most an eighth of its limit on open files. The server no longer gets an ICMP error for a late reply.
A reload that gives a gateway such a port fails until its quarantine is over, as it does while the client is active.

**What stays open.** Sockets close with their process, and beyond that bound some are closed early. Then only the table is left. Two containers may share nothing but the kernel's ports, so what one
that has died was using cannot be known to the other. A stop could wait for two minutes, but a crash cannot. No remedy was built. Expected failure: `an_endpoint_with_another_table_uses_no_port_of_one_that_has_stopped`.

## The attack

A black-box test attacked it, on real processes. The first script held. But the first form of the fix held sockets up to half of the limit on open files, which caused three regressions:

- With a limit of 4,096 or 1,024, busy peers used up the descriptors. Of a neighbour's 20 new clients, 1 or none reached the server, and a reload failed.
- Three endpoints with 10,000 short-lived clients each bound all ephemeral ports of the host. No other program got one.
- When a peer with 3,072 clients stopped, the worker attached a filter to each socket in one turn. A neighbour lost 15 to 55 messages.

Now a process holds at most 512, or an eighth of its limit if that is less. The oldest gives way, but only after a second, so one turn attaches at most 512 filters. The bound also covers the ports that an entry's share
forgets at a reload. Test, which failed before: `of_many_clients_that_are_forgotten_at_once_only_the_first_512_are_held`. The price is that more forgotten clients than that are guarded only by the table, as before the fix.
A black-box test then attacked the bound, on real processes. All 1,000 replies were right, and it held at the limit on open files.

With the bound, the first case again has 1,000 right and none wrong. The neighbour's 20 clients arrive at both limits, and the reload works. An unrelated endpoint starts beside the three busy ones.
**The stall is shorter, but not gone.** In turns on a machine with a load of about 150, it was 44 to 55 ms with no loss in six stops, against 13 to 18 lost with the first form. Under more load, 2 of 3 other stops lost 5 and 12.
A release build from before T12 stalls for 33 to 39 ms, and lost 54 in one stop of six. The others were dev builds. By reading, most of it is the closing of 3,072 sockets in one turn. It is in the README's known issues.
No test shows it: virtual time has no sockets, and on real processes the loss depends on the machine's load, so an expected failure would sometimes pass.
