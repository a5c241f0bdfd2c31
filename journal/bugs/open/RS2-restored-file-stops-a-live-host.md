# RS2. Restored file stops a live host

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** `hawser fleet` must not have the loop stop a host that is in the inventory. The output is saved by tar. The centre `north` is then renamed, and that is rolled out. The copy is unpacked over the output, to bring back a file that was deleted. The next roll-out has no edit. With --control the copy is made after the renaming.

**Cause.** `hawser fleet` knows its history only from its last output. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs2-restored-file-stops-a-live-host.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
