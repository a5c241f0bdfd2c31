# RS6. Restored disk releases a working crane

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** No restored disk releases a crane (CHANGELOG), and a restart of its process keeps its controller. A crane with no list is released for the night, when its state directory is saved. It is taken again. The copy is then restored, and its service restarted, with no boot. With --control the copy is made before the release.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs6-restored-disk-releases-a-working-crane.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
