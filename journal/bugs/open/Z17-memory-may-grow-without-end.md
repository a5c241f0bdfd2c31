# Z17. Memory may grow without end

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet. A soak of an hour at 4af150ae gave no figures: its load program ends itself after 3,600 s, just before the record is read.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.
