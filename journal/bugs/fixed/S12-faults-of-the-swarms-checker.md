# S12. The swarm's checker fails runs that keep the promises, and its excuses hide bugs

Status: fixed

**How it shows.** 30 of 136,000 fresh runs failed at 2b92335, and some failures were the checker's own. Its excuses also hid S6 to S8. None was found in the checks of bytes, order, numbers, lateness or epochs.

**The checker's own faults.**

- 402365081: a standby is killed just as it takes over, and two takeovers counted as one stall. Now the death of a standby begins a new stall, if it has the holder's generation and no running host at its end has an epoch. Each of the two is still held to the limit.
- 91699914: the time to join a path left jitter out. It now counts the longest round trip, as the time for a handshake always did.
- 420001859 and 770133466 were no faults of the checker, but [O10](../open/O10-other-slow-returns.md). The first is an expected failure there.

All three seeds were played again as they were drawn then.

**The excuses.**

| before | now |
| --- | --- |
| A path counted only with three times the stream's rate on the wire | It counts with twice the stream's own rate, as the port's 5G has. 15% of runs have such paths |
| The fit path had bursts of at most 2 packets, and lost handshakes raised the limit | 15% of runs have fixed bursts of 20. Losses like the port's add at most 200 ms to the time for handshakes |
| `resume_ms` went with any fault on a path | It is demanded if one fit path has no fault |
| The fit path's rate was always true | In 10% of runs the ends are told no rates |
| Any `degrade` after the start excused late reports | A lower rate excuses only the queue that a sender at the usual rate builds before a report can reach it |
| One path with fades of 10 ms never counted as working | The checker plays the fades again. `S8-last-radio-slows-down` with `burst_ms = 10` passed, and now fails |
| `as_if_alone` left out every fault | A cut counts if a fit path with no fault is left |

`swarm/tight.rs` has dice of its own. So about two thirds of the seeds draw the same paths as before, and the others differ only in those three ways and in the demands that follow. The tests play seeds 0 to 599 in both forms.

**What it exposed.** [S15](S15-no-rate-beside-bulk.md), which the swarm leaves out until it is fixed. Without it, 4,500 fresh runs had two late reports and no stall. Both reports fail the old checker too. Those builds also had the early requests that O10 left out.

**Still excused.** The bound for a fall assumes a sender that filled the link. A fall from 40 to 13 Mbit/s with a round trip of 54 ms excuses 230 ms. S8's file passes with such a fall in the place of its radio.
Bursts of random length with a mean of 20, and longer fades, are still judged by chance. No stall is timed on a `radio`.

**Tests.** `found/S12-*`, five tests in `tests/checker.rs`, from `a_stall_is_timed_on_the_ports_own_5g` on, and `misses_at_a_cut_count_if_a_fit_path_is_left`.

Files are under `crates/hawser-sim/`.

## The attack

By a separate review, which also covered the changed tests.

**The draws are as strict.** `draw_with_room` makes the same choices as the old `draw`, and demands at least as much. Each of seeds 0 to 599 is still played in that form, by one of the two tests.
The smaller rate, the cap of 200 ms, the replayed fades and `resume_ms` only add demands.

**The checker was not as strict in every case.** It passed these, which the old one failed:

| where | verdict |
| --- | --- |
| A short fall of the rate excused up to nine times a round trip and 20 ms, even long after the rate was back | Mended: a fall ends at the latest where the old excuse did. A fall of 10 ms made a stall of 633 ms count as 378. Test: `a_short_fall_of_the_rate_excuses_no_stall_after_its_queue_has_drained` |
| The time to join counts jitter | Right. It is at most two round trips' worth |
| A standby's death restarts the stall, and also `resume_ms` and the time that the shares leave out | Needed for 402365081, but wider than that. The checker cannot see whether the standby was taking over. If it was not, a stall of 400 ms before its death and 400 ms after it passes. Not mended |
| `as_if_alone` had one count for cuts and calm times | Mended: a stream that missed its share at a cut even alone was not judged for the calm times. Now the old count is judged first, and then the new. Test: `misses_at_a_cut_hide_no_harm_at_other_times`, which was not run without the fix |

Only the checker's own tests were run with these two changes, and no swarm. `misses_at_a_cut_count_if_a_fit_path_is_left` now asks for the verdict and not for the count, with the same two rates.

The two late reports of the 4,500 runs are seeds 1200001446 and 1200003390. They show [S9](../open/S9-late-reports-on-a-thin-path.md) and [S8](../open/S8-late-reports-on-a-slow-last-path.md).

**The standby's death** in the table above was mended later. The simulator now tells the checker whether the standby held a path to the other end when it died, and only then does a new stall begin.
Test: `the_death_of_a_standby_that_took_nothing_over_hides_no_stall`, which was an expected failure. `the_death_of_a_standby_begins_a_new_stall_only_if_it_may_be_taking_over` gained that sign in its record, and keeps its limits.
Seed 402365081 still passes. The cost: a standby that dies after a relay let it in, but before it has heard so, can fail a run that kept the promises.

## A last reading

By a separate review, which ran nothing.

**`misses_at_a_cut_count_if_a_fit_path_is_left` is as strict.** The old form was not wrong, but called a function whose rule has moved. The new one has the same two rates and outcomes, and goes through the whole judgement.

## The second reading of the last fix

By reading, the changed tests are stricter: the excuse only gains a condition, and the limits are unchanged. They do not reach the simulator's side of it, which only seed 402365081 covers.
