# S13. A short false backlog can delay the notice of a cut

Status: open

**How it shows.** In seed 991300227 of the swarm the sender measured backlogs of 4 and 5 ms at a receiver that had none. If a path is cut just after such a report, it becomes *suspect* that much later.
No scenario is known to fail by this.

**Cause.** It came with the fix of [D1](D1-deferred-connection-never-catches-up.md). A report names an arrival again, and rounding makes it seem up to 16 µs later, so `measure_backlog` takes it for a packet that has waited.
That is mended where the report names no new packet. Beside a new one, the error is at most the 44 ms for which an arrival is named again.

**Tried.** Leave out every arrival within `AGE_UNIT` of the last known one. That is the whole fix, and `adversity`, `stalls`, `overload` and 1,000 runs of the swarm passed with it. But two fault tests failed, so it was not kept:

- `reported/narrow-path-at-a-thread-that-batches-more.toml` had 0.998979 on time, below 0.999. Of the seeds 1 to 12 it fails on 4 with that fix, and on 3 with no fix.
- `found/longer-route-with-jitter-seed-405040669.toml` failed, and its twin in `open/` passed. That is [S3](../fixed/S3-longer-route-taken-for-a-queue.md): with no fix it fails on all of those 12 seeds.

**Tried again,** after S3 was fixed. With the whole fix, `frequent_stalls_raise_no_alarm_on_a_thread_that_is_all_but_full` and `stalls_that_overload_a_busy_receiver_raise_the_alarm` failed. Both pass without it, so it was left out again.

**Lead.** Mend what those tests show, and then make the whole fix.

**Test,** expected to fail: `a_known_arrival_beside_a_new_one_shows_no_backlog`, in `crates/hawser-proto/src/connection/path/estimator.rs`. The scenarios are in `crates/hawser-sim/tests/`.

**Tried a third time.** With the whole fix, `after_two_seconds_of_rain_…` had 9,550 whole frames of 9,600, where it needs 9,552 and otherwise has 9,553. Three tests of `stalls` failed too, in a build with another change that could explain those. It was left out again.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| The sender takes a cut for a receiver that is behind | It reacts up to 44 ms later | Nothing |
