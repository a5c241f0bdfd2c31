# GD4. Replay keeps a survey going

Status: open

**Found by** the outside test of guards (a model).

**The case that fails.** A prober dies. Somebody with no secret repeats its last datagrams from its address, once a second. The listener must serve the next survey all the same. In the control, nothing is repeated.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/guards/gd4-replay-keeps-a-survey-going.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
