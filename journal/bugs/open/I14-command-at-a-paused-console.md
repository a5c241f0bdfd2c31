# I14. Command at a paused console

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A release at a console that is paused takes 5 s to fail, and says that the machine has no such console. With --control the console is not paused.

**Cause.** The console infers what the crane decided, and when. The crane does not say. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i14-command-at-a-paused-console.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
