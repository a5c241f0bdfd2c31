# Z9. Two hosts run one crane's key

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Two hosts run one crane's key | Each can obey another console | Stop a crane's host before you replace it |
