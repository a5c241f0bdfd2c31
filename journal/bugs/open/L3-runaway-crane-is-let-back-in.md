# L3. Runaway crane is let back in

Status: open

**Found by** the outside test of stress (a model).

**The case that fails.** D15. Six cranes send video to a thread that has a third of a core and is half full, and seven more are parked. For 8 s one of the six sends 150,000 short messages a second. From 1 s on, the other five must miss under 1%, and every loss must be reported within 100 ms of its deadline. In the control no crane runs away. Set RATE higher on a much quicker core.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/stress/l3-runaway-crane-is-let-back-in.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
