# DA4. Delayed take of many displaces a later take

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** `hawser take --all --host north` is given for 17 cranes while the link to north's API is out for 2.8 s. South takes one of them 2.2 s later, and that is confirmed. North's older command must leave it there. In the control the same wait is at north's paused process. It uses desks/rig.py, unchanged.

**Cause.** The console infers what the crane decided, and when. The crane does not say. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/desks/da4-delayed-take-of-many-displaces-a-later-take.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
