# Q10. Surveys roles make a dead crane available

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** Two cranes are set up with the roles that `hawser survey` prints. One is dead all the time. The service level must have that crane, under its name, as unavailable. The control makes the centre the initiator, as `hawser fleet` does. It takes up to five minutes: the rules run every four.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q10-surveys-roles-make-a-dead-crane-available.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
