# RS7. Damaged file gives the old host its crane

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** After a move by `generation`, "the old host cannot take it back, even when the crane restarts" (operations.md). Crane 1 moves from north-1, which is out of reach and goes on running, to south-1. A restore of its state directory leaves `controller-1` empty, and `name-*` whole. South's host is down, and `hawser take` is run at the old host. With --control both files are whole.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs7-damaged-file-gives-the-old-host-its-crane.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
