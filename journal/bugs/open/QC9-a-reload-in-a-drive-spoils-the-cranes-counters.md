# QC9. A reload of a directly driven crane spoils its counters

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** Of 1,764 datagrams it counts 1,516 as sent, with 1,323 outcomes for good, and 498 as refused where its log has 178.

**Cause.** `Peer::keep_hidden_streams` drops the drive's stream with no last counts. The connections to the hosts and to the driver both show their one gateway's `refused`.

**Left.** Nothing was tried, for lack of time. The drive's stream could close as any other, and only one of the two show the gateway's failures.

**Test.** `tests/open-bugs/drives/qc9-a-reload-in-a-drive-spoils-the-cranes-counters.py`, on request.
