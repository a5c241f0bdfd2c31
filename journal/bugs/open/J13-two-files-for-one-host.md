# J13. Two files for one host

Status: open

**Found by** the outside test of operations (a model).

**The case that fails.** To give a crane a standby must not stop the standby's own cranes with no warning. South-1 is to stand by for north's crane, and is written into north's `standby` table. With --control it is written into south's.

**Cause.** `hawser fleet` knows its history only from its last output. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/j13-two-files-for-one-host.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
