# Z37. A rush slows resuming and takeovers

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Over about 60 connections of a thread or a relay look for their peers at once | For some 5 s more, an idle connection on a lossy path can need 4 s to resume, and a takeover waits up to 10 s longer | Nothing |
