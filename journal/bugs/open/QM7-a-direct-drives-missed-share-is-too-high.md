# QM7. A direct drive's MISSED is too high

Status: open

Found by the outside test of the monitor (a model), on real processes.

**How it shows.** A cut of 2 s in 27 s shows as 68%, and not 8%.

**Cause,** from reading. It was not traced. The time of a direct drive may be left out of the share.

**To try.** Trace which stream has that share. Nothing has been tried.

[Its script](../../../tests/open-bugs/drives/qm7-a-direct-drives-missed-share-is-too-high.py) is expected to fail.
