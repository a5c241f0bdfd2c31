# I13. Take waiting finds nothing after a start

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** `systemctl start ... && hawser take --waiting` succeeds and takes nothing, though a crane in reach waits. The path takes 25 ms each way. With --control the command comes a second after the console's `ready`.

**Cause.** The console infers what the crane decided, and when. The crane does not say. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i13-take-waiting-finds-nothing-after-a-start.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
