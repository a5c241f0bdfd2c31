# OA6. Only fails on another centres desk

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** Each centre has its own desk. `--only` with the first crane, which is north's, must make the files. The control names a crane of each.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/oa6-only-fails-on-another-centres-desk.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
