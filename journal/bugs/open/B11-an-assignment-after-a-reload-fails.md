# B11. An assignment after a reload fails

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** A reload of the host removes a command stream, which makes the controller a watcher. When the reload has returned, the desk is given control again. Nothing has failed, so that must work. The control waits a second first.

**Cause.** The switchboard knows its streams, but not the state of their connections. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/desks/b11-an-assignment-after-a-reload-fails.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
