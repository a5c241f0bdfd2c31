# XS4. After a blackout, a desk names a whole deadline of sound messages late

Status: open

Found by the outside test at the system's limits (a model), on real processes.

**How it shows.** With a deadline of 10 s it names 780 that were under 21 ms old.

**Cause,** from reading. The host's correction has no end.

**Fix to try.** Carry the correction's end in the Upstream frame. No fix has been built.

[Its script](../../../tests/open-bugs/scale/xs4-a-desk-names-a-whole-deadline-of-sound-messages-late.py) is expected to fail.
