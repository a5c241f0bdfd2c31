# RS10. Purge keeps the key and drops the release

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** A released crane with no list must not run again by itself. A purge keeps its file and key, so it must keep its release too, or say that it goes. The crane is released. Its package is purged, and it boots. The package is installed again, and the service is enabled with the file that was left. With --control the package is only removed. It needs $PROJECT.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs10-purge-keeps-the-key-and-drops-the-release.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
