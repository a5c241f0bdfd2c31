# I11. Failed take drives the crane

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A take of a released crane with no list does not wait for a disk that has failed: the command fails, and the crane obeys. The disk becomes read-only after the release. No packet is lost. With --control the disk stays sound.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/control/i11-failed-take-drives-the-crane.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
