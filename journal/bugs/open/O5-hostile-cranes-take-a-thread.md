# O5. Hostile cranes get their neighbours paused, or take a thread together

Status: fixed in part

**How it showed.** Beside twelve cranes that each sent 3,000 messages a second and claimed high priority, five honest ones missed 80%. Beside four with 25,000, they missed 91 to 100%.
`costly_cranes_that_claim_high_priority_cost_their_neighbours_nothing` had not shown that: its costly streams end after one second, and it counts from the second one.

**Cause.** A receiver takes a stream's priority from its sender, and paused the lowest priority first.

**Fix.** A peer's claim of high priority counts only up to 1.25 times the median rate of the neighbours' normal streams. A larger stream is paused before those, and resumed after them (`endpoint/overload.rs`).
A paused stream is no longer decoded, whether its peer obeys or not ([O9](O9-overloaded-receiver-loses-commands.md)). The honest cranes now miss nothing in both cases.

**Tests.** `cranes_that_fill_a_thread_with_high_priority_cost_their_neighbours_nothing` fails without it. `a_few_cranes_keep_high_priority_for_video_as_large_as_their_neighbours` and
`video_keeps_its_high_priority_beside_a_smaller_stream_of_the_same_crane` keep it from going too far. No test has a peer that ignores Pause frames.

**Cost.** On an overloaded receiver, honest streams of high priority that are much larger than their neighbours' normal ones lose their place too, if they are over a quarter of the load (see the attack).

**Still open.** The last cell of the row "the other end" in `docs/security.md` does not hold for cranes that together fill a thread.

- The neighbours' p99 rises from 12 to 16 ms, and in some runs to 55 ms. Expected to fail: `cranes_that_fill_a_thread_delay_a_neighbour_by_at_most_1_ms`.
- Their streams of low priority are paused first. Expected to fail: `cranes_that_fill_a_thread_do_not_stop_a_neighbour_of_low_priority`.
- Many cranes that are each no larger than their neighbours keep the priority that they claim. Cranes that fill a thread merely by being read cannot be stopped here at all.

The cure for the claims is a priority in the receiver's own configuration, which is a new setting.

**Tried.** A median over the paused streams too took priority from honest video, since a paused stream keeps the rate that it had when it was paused.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

**The fix took high priority from honest cranes.** Three overloaded ports were played in the simulator. The figures are the misses of the streams of high priority.

| port | 2b92335 | with the fix | now |
| --- | --- | --- | --- |
| one video of 3,000 a second, beside 30 normal ones of 2,000 | 0 | 100% | under 0.1% |
| two of 2,000, beside 60 of 500 | 0 | 68% | under 0.1% |
| two streams of 333 commands a second, beside 24 videos and 20 streams of 150 | 0 | **100%** | under 0.1% |

In the last, the median fell from 2,000 to 150 as the videos were paused. The commands were then paused, while videos of normal priority went on.

The limit now applies only while the streams above it are over a quarter of all that the thread is offered. Less than that is not the cause of an overload.
`two_cranes_keep_high_priority_among_small_neighbours` has the three ports, and fails without that rule. The tests with hostile cranes pass unchanged.
**The cost:** false claims for up to a quarter of the load can displace normal streams, on a thread that the others fill to three quarters. And large honest claims of over a quarter still lose their place.

A peer that goes on sending in a pause now has a test: `a_paused_stream_is_not_decoded_although_its_sender_goes_on`, which fails without the rule.
Not tried: hostile cranes on real processes, and cranes that change their rate to stay near the limit.

## Another look

- **The delay.** A thread that has paused streams rests for 4 ms between its turns. With no rest while only false claims are paused, the neighbours' p99 was 15.0 ms in place of 15.9, against 11.5 alone. That was not kept.
  The thread resumes streams until it is 93% busy, and such a thread has a queue. To keep 1 ms it would have to leave honest streams paused that it can carry, since it cannot tell which are honest.
- **The stream of low priority.** No rule can mend this. Twenty honest cranes with video of high priority send exactly what the hostile ones of that test do, and for them the promise of priority demands that the upload is paused.
  Only the receiver's own configuration could tell the two apart.

## A second reading

e94edd5d was read by a separate review, which found no fault. It weakens no existing test. The quarter is of all that is offered, with the paused streams, so in a deep overload false claims can take more than a quarter of what the thread carries. That was not played.

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
No better: the neighbour is delayed by 5.2 ms in place of 4.0, since a full thread now takes a turn every 5 ms. Its stream of low priority still stands behind the false claims.

## Why the delay is 5 or 10 ms

On some seeds the thread resumed one stream too many. It was then 100% busy with turns of 7 ms, which is too short a queue to move the line. The room that a step had not used was kept as credit, and the next measurement counted it again.

Now a step that resumes a stream leaves no credit, and a stream that needs credit must fit twice. These are the seeds of 32 with over 9 ms:

| | seeds |
| --- | --- |
| before [D1's false losses](D1-deferred-connection-never-catches-up.md#false-losses-at-a-busy-receiver) were mended | 1 |
| after that | 8 |
| no credit after a step | 4 |
| **that, and the margin** | 1 |
| the margin only for a step's first stream | 5 |
| no credit, and 25 or 50 ms more before the next measurement | 3; 2 |

The line still creeps on by 1% a second, so a long overload ends at 10 ms on any seed. The 5 ms, and the stream of low priority, are as before: there was no time for a priority in the receiver's own file.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Hostile cranes together fill a thread | Their neighbours are delayed by over 1 ms, and their streams of low priority pause. On a nearly full thread, a false high priority displaces normal streams too | Give each token only the `rate` that it needs. Put cranes that you trust less on other threads |
