# Z39. Dead cranes slow a take of many

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A `take` meets an outage, or a console stops before its `release` is confirmed | The command fails within 3 s, or is lost. In a take of many, each 16 cranes that are off add 0.6 s | Give it again until it succeeds |
