# XU7. A planned take raises a critical alert

Status: open

Found by the outside test of a shift (a model), on real processes.

**How it shows.** The former host counts about 60 ms as down, with nothing lost.

**Cause,** from reading. It measures the connection, and not the drive.

**Fix to try.** Count no time as down between a take and the former host's hearing of it. No fix has been built.

[Its script](../../../tests/open-bugs/shift/xu7-a-planned-take-raises-a-critical-alert.py) is expected to fail.
