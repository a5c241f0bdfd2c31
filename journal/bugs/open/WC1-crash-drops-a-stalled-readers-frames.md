# WC1. A crash drops the frames that wait for a stalled reader

Status: open

**Found by** the outside test of the last fixes of rings and gateways (a model).

**How it shows.** A framed gateway's reader stalls until its socket is full, and the service is killed. 179 of 400 numbers never get a frame, in 3 runs of 3, though the log has them all. c538f867 has it too.

**Cause,** by reading. `Ledger::frames` is only in memory, and only a clean stop writes it to the notes.

**Fix.** No time.

**Test.** Its script is expected to fail.
