# H8. An old `generation` gets a restarted crane

Status: fixed

**How it showed.** A process that generation 1 had replaced drove the crane after the crane's restart.

**The cause.** The highest generation was not saved.

**The fix.** It is in the crane's record, for each console's key. A responder with no list makes its file when it first has a generation above 0. A replaced process does not count as heard in [an inquiry](H2-old-or-empty-disk.md).

**The tests.** `a_replaced_process_does_not_get_a_crane_that_restarts_or_boots`, and `a_lower_generation_does_not_get_a_crane_that_restarts_with_or_without_a_list`, which fails with the old program.

**The first case** (`cases.py H8`) passes.

**The cost.** A restart of the crane no longer lets a `generation` be lowered. A new generation does not wait for the disk, so that a disk that fails cannot keep a console's new process out.

## The attack

A separate review mended the other direction: an initiator forgot its responder's generation at a restart or a reload. It now saves one that is above 0, and nothing waits for that write. One that fails is repeated, with no alarm.
The test is `a_console_that_restarts_does_not_serve_a_crane_that_a_higher_generation_has_replaced`. A program that has no state directory still forgets at a restart.
