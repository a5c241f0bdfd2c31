# Q11. Blackout costs the whole survey

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** A survey of 100 s has gone well for 25 s. Then the crane is out of reach for 65 s, while the listener keeps running. What was measured must not be thrown away. In the control that lasts for 30 s.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q11-blackout-costs-the-whole-survey.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
