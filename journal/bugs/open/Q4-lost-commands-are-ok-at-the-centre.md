# Q4. Lost commands are ok at the centre

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** Every path to the crane fades for 100 ms in each second. The crane tells the centre of each lost command, so the centre's stream must have the trouble `deadline_missed`, and its alert. In the control the fades hit the video.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q4-lost-commands-are-ok-at-the-centre.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
