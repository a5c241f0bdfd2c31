# Z38. An idle peer's death is noticed slowly

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A peer dies | That is noticed 120 ms after its last packet on the slowest path. If it was idle, that and a takeover take one `keep_alive` more | Shorten `keep_alive` |
