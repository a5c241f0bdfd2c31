# Z10. Starved ends report needless lateness in spite of same_host

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** No time to play it with starved processes. From reading: the new check names nothing while the claim holds, but a claim that is dropped names the last 3 s. Look for its alarm first.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.
