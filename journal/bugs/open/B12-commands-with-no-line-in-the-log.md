# B12. Commands with no line in the log

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** Each well-formed command of a listed client must get a `command` line for each crane, with its error. The control gives only the like commands that do.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/desks/b12-commands-with-no-line-in-the-log.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
