# Q12. Short gaps push out a long one

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** The 150 cranes of a centre have a gap of under 100 ms in each second, for 50 s. Then all have one of 250 ms. `hawser explain` must have that long gap of every crane. The control has no short gaps. One process stands for all the cranes.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q12-short-gaps-push-out-a-long-one.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
