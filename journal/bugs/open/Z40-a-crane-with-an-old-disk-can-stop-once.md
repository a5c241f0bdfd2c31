# Z40. A crane with an old disk can stop once more

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A crane boots with its clock behind, and an old or empty disk | It can stop once more, when an absent console returns | Take it again |
