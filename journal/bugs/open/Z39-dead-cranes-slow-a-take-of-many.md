# Z39. Dead cranes slow a take of many

Status: fixed in part

**Found by** a review of the manual, the tests and the journal (a model).

**Cause.** A command goes through its cranes by name, in batches of 16. One that is off holds the next batch up for 200 ms, and is tried three times. This is from reading.

**Fix, in part.** The cranes that the console hears go first, so none of them waits for a batch of dead ones.

**Left.** The command itself still ends 0.6 s later for each 16 that are off, and needs 3 s to fail in an outage. An idle crane that has just died counts as heard. There was no time for those. `many_cranes_that_are_off_fail_as_soon_as_a_few` is an expected failure for the 0.6 s, and no test shows the others.

**Test.** `cranes_that_are_not_heard_come_last`. No take was timed.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A `take` meets an outage, or a console stops before its `release` is confirmed | The command fails within 3 s, or is lost. In a take of many, each 16 cranes that are off add 0.6 s | Give it again until it succeeds |
