# Z41. Hand-overs use up a two-way entry's sockets

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A two-way entry has over a thousand clients, and hand-overs or restarts of a console come within two minutes | The old flows use up its sockets, so requests are numbered losses for up to two minutes | Set `max_clients`, and raise the limit on open files |
