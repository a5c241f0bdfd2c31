# QM8. A direct driver with a slow uplink is black, and nothing says so

Status: open

Found by the outside test of the monitor (a model), on real processes.

**How it shows.** It has no picture for 10 s. PICTURE is `idle` or `ok`, the host has no trouble and no incident, and the timeline gives 450 ms.

**Cause,** from reading. A new epoch that brings no message ends the black time, unless the stream has `silent_after`.

**To try.** Keep the gap open until a message comes, if the stream was busy when it began. Nothing has been tried.

[Its script](../../../tests/open-bugs/drives/qm8-a-direct-driver-with-a-slow-uplink-is-black-and-not-told.py) is expected to fail.
