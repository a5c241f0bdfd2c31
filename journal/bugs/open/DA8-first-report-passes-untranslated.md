# DA8. First report passes untranslated

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** Two cameras send 25 pictures and 5 sender reports a second, and a desk changes between them 60 times. Every report that the player gets must be of the joined source. In the control no report is sent during a change.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/da8-first-report-passes-untranslated.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
