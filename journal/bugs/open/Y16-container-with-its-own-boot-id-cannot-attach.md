# Y16. Container with its own boot id cannot attach

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** The service sees a boot id of its own, as LXC and systemd-nspawn give it. Its clock is the program's, so the program must be able to attach. In the control both see the same id.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y16-container-with-its-own-boot-id-cannot-attach.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
