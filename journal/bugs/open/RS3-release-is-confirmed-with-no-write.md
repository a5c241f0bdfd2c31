# RS3. Release is confirmed with no write

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** A crane with no list confirms a release only when that is on its disk, so it holds after a boot. The crane's state directory is saved, and it is released. The copy is unpacked while it runs. The operator knows that this may have removed the release, and gives it again, at a console that has just started and has not yet heard the crane. That is confirmed. The crane then stops cleanly, and boots, with no further change to its disk. With --control the first release is left out.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs3-release-is-confirmed-with-no-write.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
