# O2. A two-way reply reaches another client after a boot, or with no table of ports (with H10 and X6)

Status: a limit

**Proof.** A reply names its client only by an address and a port, and a host has finitely many. Once all have been used, a forwarder must use one again or refuse every new client for good, so no rest is long enough for every reply.
And a process that has lost its files sees exactly what a first start sees. Either every first start serves nobody for two minutes, or this one may use an old port.

**The default** is the quarantine below, whose tests stay. It is stricter than UDP itself: between plain sockets on one host, 30 to 42 of 1,000 late replies reached another client.

**On loopback,** a start that finds no record sends from a random address of 127.0.0.0/8 until its table is two minutes old. Each flow then moves to 127.0.0.1, so a server that admits only that address loses no more than a wait would cost.
Tests: `a_forwarder_that_has_lost_all_its_files_uses_none_of_its_old_addresses_on_loopback`, and `a_flow_with_a_stand_in_gets_the_usual_address_after_two_minutes`.

**For other servers** such a start uses ports 61000 to 65499 for those two minutes, which no other flow has. The host's clock releases one each 80 ms, so a round takes six minutes. One process of a network at a time
holds an abstract socket, and takes only the ports that were released since it got that. So the proof's second half was wrong: the clock and the kernel outlast all files.

- *Cost.* Every first start takes 0.3 s longer, admits only 12 new clients a second for two minutes, and its clients then change their port once. A second such process in the network waits. [WA5](../fixed/WA5-stand-in-ports-starve-other-entries.md) and [WA3](../fixed/WA3-second-restart-forgets-the-unknown-past.md) were found in this fix.
  A local user can cause that wait too, by taking the name.
- *What failed.* At first the start did not wait, so a request in its first 80 ms was lost. Four tests of `gateways::` showed that.
- *Not chosen.* To serve nobody for two minutes was built once, and taken out (below). A first record from `init` or `fleet` would be copied into a container's image, and then be an old record at each start.
- *Tests.* `a_forwarder_that_has_lost_all_its_files_uses_none_of_its_old_ports` was the expected failure. Its server was on loopback, and only stood for another. It now has another address, and so failed before the fix.
  `processes_that_share_no_file_use_no_stand_in_port_again_within_four_minutes` came with the fix.

**Lost files.** A service that has lost its state and its runtime directory, with no boot, now finds its old ports in [the host's table](../fixed/T12-two-way-ports-of-two-endpoints.md).
Left: a state directory that was restored just before a boot, and a reply that is over four minutes late.

## Up to 0.2.0

**How it showed.** O2 was known from reading. In its first test, five lives of a forwarder with 200 clients each used an old port again, both with a boot between them
and with no place for the table. A late reply to that port would have reached the new client. H10: another user filled `/dev/shm`, and 0 of 20 requests reached the server.
X6: another user took a lease on the table's file, and a worker stood still for 45 s.

**Cause.** The only table of ports was a file in memory. A worker opened it at the first request, with a blocking call, and took its room only as it wrote.

**Fix.** One design, in `adapters/two_way/ports/`.

- The table in memory still decides whether a port is free. It is opened at the start and not on a worker, without blocking, and with all its room. Otherwise the process has a private one.
- A record in the state directory lists every port that the table holds, and 1,024 more that are ready. A port is used only after the record with it has been synced. A thread of its own does that.
- The record has the table's random id, and no times. A process that finds another table puts all the record's ports into quarantine for two minutes. That covers a boot and a private table alike.
  With the same table it holds back only what was really used, so crashes use up no ports.
- With a damaged record, or none that can be written, every port is held back for two minutes, with the alarm `ports_not_saved`. If a good record cannot be changed, only its ports are used.
- The port that has rested longest is used first. So a reply that is over two minutes late reaches another client only if about 27,000 new clients have come since, or the table has been lost.

Two other designs were dropped before they were built. To hold all new clients back after every boot would stop a crane's two-way traffic for two minutes each time. To sync each port as it is
taken would make a worker wait for the disk.

**Tests.** The six of `two_way::ports::` on real processes, which all failed before, and those of `adapters/two_way/ports/tests.rs`. A boot is played by removing the table. No power was cut.

**The first cases.** `cases.py H10`: 20 of 20 requests arrive. `x6_lease_hangs_worker.py`: 100 of 100 commands arrive.

**Cost.**

- A forwarding end needs a state directory, and has one more thread. It syncs 8 KiB at the first start of a boot, and for about every 256 new clients.
- If over 768 new clients come during one such write, the others' first requests are numbered losses.
- Each start with no table of its predecessor holds back 1,024 more ports. After about 23 such starts, each under two minutes after the last, new clients wait for two minutes.

## The attack

**A state directory that a boot has emptied looked like a first start,** and old ports were used at once. That is so on a host whose root is an overlay in memory, and where the directory could not be written before.
Now a start that finds no record holds every port back until two minutes after the boot, with the alarm `ports_not_saved`. It costs a true first start the same wait, if it comes that soon after a boot.
Test: `after_a_boot_that_has_emptied_the_state_directory_every_port_waits_out_two_minutes`, which failed before. A real process in a time namespace raised the alarm. Tests of two-way UDP now wait if their machine has just booted.

**Two things stay open,** each with an expected failure. H10 and X6 are fixed.

- **A start that has lost or been given old files,** other than by an emptying boot: a new container with no volume, or a state directory restored from a copy before a boot. It sees just what a harmless start sees.
  So the only remedy is that every such start waits. That was built for starts that find no record. Each first start then served nobody for two minutes, and the pair of `hawser init --two-way` and `dig` failed their tests.
  That is worse than the bug, which needs a late reply and one port in 28,000, so it was taken out. Test: `a_start_that_has_lost_all_its_files_without_a_boot_uses_no_old_port`.
- **A reply that is over two minutes late.** No fix is possible. The server's bytes are not ours, so a reply names its client only by the address and port that it is sent to. A host has finitely many.
  Once all have been used, a forwarder must either use one again, or refuse every new client for good. Using the longest-rested port first puts that off for about 27,000 clients within a boot.
  Test: `a_reply_finds_its_port_unused_however_late_it_is`.

By reading only: the quarantine binds only the Hawser processes that share a table, and after a boot only once the port's old owner or another with its state directory has started.
Any other program of the host can get such a port, and so can a gateway that a file names above 32767. Not tried: a power cut, a slow disk under a rush of clients.

**The second reading.** `no_port_is_used_again_soon_even_after_a_restart` had become weaker: it allowed 100 more held ports, and a quarantine of 130 s. It is exact again, at 120 s.
It counts the ports that it found busy, of which a test in its own network has none. `a_request_that_has_run_out_…` and `peers_with_ever_new_clients_…` are as strict as before.

**A third review** ran the tests in a time namespace that had just booted. `init_writes_a_pair_that_carries_a_reply` did not wait for the two minutes, and timed out. It waits now, with the same assertions.
Each wait comes before the test's first time-out begins. `no_port_is_used_again_soon_even_after_a_restart` is exact, as said.

**Second reading** of that wait: it is as strict. It only adds the wait before the test starts. So no test shows the files of `init --two-way` in a boot's first two minutes.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
