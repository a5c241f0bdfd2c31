# VG8. The survey invents a dip on a steady thin link

Status: open

**Found by** the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it shows.** A steady 1.5 Mbit/s with a queue of 1.5 s is said to fall to 1.0 for about 2 s, in 5 of 5 runs. The fix of Q3 caused it. No verdict was seen to change.

**Likely cause.** `capacity.rs` counts the first bursts, although the survey's own probes still fill the link.

**Fix.** Not tried: leave out a burst that began behind the survey's own queue.

**Test.** [Its script](../../../tests/open-bugs/watching/vg8-survey-invents-a-dip.py) is expected to fail.
