# Z37. A rush slows resuming and takeovers

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Cause.** In a rush, calls back off up to 2 s, so each one that is lost costs more.

**Fix.** No time.

**Test.** `cranes_on_lossy_paths_resume_within_a_second_although_they_restart_together` is expected to fail: the last of a hundred needs up to 1.8 s. The takeover has none.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Over about 60 connections of a thread or a relay look for their peers at once | For some 5 s more, an idle connection on a lossy path can need 4 s to resume, and a takeover waits up to 10 s longer | Nothing |
