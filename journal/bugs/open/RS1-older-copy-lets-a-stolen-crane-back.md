# RS1. Older copy lets a stolen crane back

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** A revocation that every host has in force must not come undone in silence. The operator's folder, with the inventory and the output, is saved by tar. Crane 2 is then stolen and revoked, and a new computer gets its number. The folder is lost, and restored. The operator asks `hawser fleet status`, and gives its lines to the loop, as fleet.md says. With --control the copy is made after the revocation.

**Cause.** `hawser fleet` knows its history only from its last output. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs1-older-copy-lets-a-stolen-crane-back.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
