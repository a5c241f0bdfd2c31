# Q5. Refused commands count as good seconds

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** A reload at the crane misspells `commands`, so none gets through. Those seconds must not count as good in the service level. In the control the paths to the crane are cut instead.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q5-refused-commands-count-as-good-seconds.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
