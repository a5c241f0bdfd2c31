# I16. Older take of many undoes a release

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A take of many cranes takes a crane that its controller has released, with a confirmation, after that take was given. South has 40 cranes. North runs `hawser take --all`, and south then releases crane 9, whose turn is last. The first 32 cranes are out of north's reach, which only makes the take last longer. With --control south's release comes after the take and a take back.

**Cause.** The console infers what the crane decided, and when. The crane does not say. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i16-older-take-of-many-undoes-a-release.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
