# QM4. A host stores a second gap, from the end of the first

Status: open

Found by the outside test of the monitor (a model), on real processes.

**How it shows.** After a crane's outage, its host stores a gap of 2.5 s for the desk, which begins when all flows again.

**Cause,** from reading. The host's connection to the desk dates the losses that it passes on when it learns of them.

**To try.** Give that connection the drive's gap too, so that its incident is a part of that. Nothing has been tried.

[Its script](../../../tests/open-bugs/drives/qm4-a-second-gap-is-stored-from-the-end-of-the-first.py) is expected to fail.
