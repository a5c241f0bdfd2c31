# O2. A two-way reply reaches another client after a boot, or with no table of ports (with H10 and X6)

Status: fixed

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

**What no fix can mend.** Ports are finite, so a reply that is late enough can meet a new client. And a state directory that has been emptied together with the memory looks like a first start.
So does one that could never be written before this boot.
