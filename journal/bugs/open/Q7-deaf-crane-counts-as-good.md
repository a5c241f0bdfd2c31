# Q7. Deaf crane counts as good

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** Every path to the crane is dead for 12 s, while its video still comes and nobody happens to send a command. The centre's status says `down`, so those seconds must not be good. In the control, commands are sent.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q7-deaf-crane-counts-as-good.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
