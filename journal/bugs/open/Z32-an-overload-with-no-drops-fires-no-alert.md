# Z32. An overload with no drops fires no alert

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Cause.** A starved thread with no stream to pause raises the alarm, and no metric has that. This is from reading.

**Fix.** Not tried yet. The alarm is raised once for each time of strain, so a count of it would not show that an overload lasts. Count the time for which the worker's `Strain` has raised it, and add that counter to `HawserOverloaded`.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.
