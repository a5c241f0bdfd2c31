# I9. Refused release ends take waiting

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A standby's `hawser release --all`, which fails, keeps `take_waiting` from working at this boot and at every later one. North has the crane and `take_waiting`. The crane is off when south, which has never had it, is given the command. With --control it is not given.

**Cause.** The console infers what the crane decided, and when. The crane does not say. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i9-refused-release-ends-take-waiting.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
