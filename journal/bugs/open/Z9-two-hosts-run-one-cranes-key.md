# Z9. Two hosts run one crane's key

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** In part: [the console keeps a release](../../decisions/both-ends-keep-a-release.md), and gives it to whichever host it reaches. Two hosts that each hear another console [cannot know of each other](../../decisions/only-a-take-gives-control.md#what-no-design-can-do). To bind a key to its machine has not been tried.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Two hosts run one crane's key | Each can obey another console | Stop a crane's host before you replace it |
