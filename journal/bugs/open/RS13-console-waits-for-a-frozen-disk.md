# RS13. Console waits for a frozen disk

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** After a restart, delivery resumes within 500 ms, whatever the state directory holds, and the crane keeps its controller. The file system of the controller's state directory is frozen for 5 s, as for a snapshot. Meanwhile its process is killed, and started again at once. It has nothing to save there. With --control the disk is not frozen. It needs a loop device.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs13-console-waits-for-a-frozen-disk.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
