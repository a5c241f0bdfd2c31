# Z1. With no way back, unchecked deliveries are not named

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** The script of CL4 shows one case of it.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A hidden pause comes with a longer route, while no report gets back | Its `late` reports wait until the way back returns | Act on `one_way` |
