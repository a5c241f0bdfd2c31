# Z11. Some verdicts of the survey are wrong

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** The script of Q2 shows one case of it.

[The README](../../../README.md#known-issues) lists it.
