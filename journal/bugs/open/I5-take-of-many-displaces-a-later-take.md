# I5. Take of many displaces a later take

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A take of many cranes, at a console that has just restarted, displaces a take that another console gave and had confirmed later. This is the manual's `restart && hawser take --all`. North cannot reach crane 1 for its first 1.6 s. Meanwhile east takes that crane. With --control north has heard the crane once since its restart.

**Cause.** The console infers what the crane decided, and when. The crane does not say. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i5-take-of-many-displaces-a-later-take.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
