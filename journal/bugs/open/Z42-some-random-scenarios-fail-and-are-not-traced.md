# Z42. Some random scenarios fail, and are not traced

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** Five such scenarios are in `tests/open-bugs/regressions`, for `hawser sim`. About one in 1,750 fails, none on safety.

[The README](../../../README.md#known-issues) lists it.
