# N16. A false `min_delay` or `clock_error` can make messages silently late
Status: a limit

**The safe default.** Hawser invents no claim: `init` writes only the verified `same_host`, and `init --tunnel` and `fleet` ask. The example claims 6, 22 and 35 ms, below the nominal delays.
In place of the two expected failures, `with_no_claim_a_path_that_is_too_slow_makes_nothing_late` holds the default, and `a_false_claim_that_no_round_trip_exposes_…` the bound on the harm. The proof is below.

**How it shows.** A path takes 61 ms forward and 8 ms back, and the file claims 14 ms back. Or the receiver's wall clock is 7 ms behind, and the file claims 1 ms. Messages are then delivered 61 ms old, with no alarm.

**Why no fix can mend it.** Take any history, move the receiver's monotonic clock back by *d*, add *d* to every forward delay and take *d* from every return delay. Every timestamp that either end sees stays the same. So a
path of 61 and 8 ms, for which the claim is false, cannot be told from one of 55 and 14 ms, for which it is true and the messages are on time. The same holds for a wall clock that is off by *d*. A receiver that uses
the claim in the second history uses it in the first. One that uses it in neither has no claims, and cannot keep the 99.9% through [a long cut](../../../docs/clocks.md#a-long-cut).

Crystals that are over 200 ppm apart are such a false assumption too, until their error exceeds the lowest RTT.

**What is done.** A claim that the round trips keep contradicting is dropped, with an alarm, and the last seconds' messages that it may have made late are named.

**Tests,** both expected to fail: `a_false_min_delay_that_no_round_trip_exposes_makes_nothing_silently_late`, `a_false_clock_error_that_no_round_trip_exposes_makes_nothing_silently_late`.

## The attack

The fix of C1 excused four conflicts a minute. So a false `min_delay` that only a rare packet exposes stayed in use, with no alarm, where 2b92335 dropped it.

- **Fixed for a quick heartbeat.** One gap cannot make a ceiling conflict with the floors both before and after it. So that gets no excuse. Test: `a_false_min_delay_that_one_quick_heartbeat_exposes_is_dropped`.
  A pause of the receiver, and one of the sender within a second, can now cost a true claim, with its alarm.
- **At first open for a quick report.** All its limits seemed to fit a hidden pause of the receiver, with a true claim. To drop the claim there would bring back the false alarms of C1.
- **Then fixed for a quick report too** (`clock/excuses.rs`). That proof left out the ceilings from before the report left, with which a pause of the receiver makes no conflict. A report that conflicts with those and with a later one gets no excuse,
  so the claim is dropped and what it may have made late is named. The former expected failure is the test, and failed before. A pause of the sender, and one of the receiver within a second, can now cost a true claim, with its alarm.
- **What is left** is a round trip that is quick both ways at once, under five times a minute, where neither half conflicts with another sample. That is what one pause of the receiver looks like with a true claim, so the proof above covers it.

One more review covered `clock/excuses.rs` and the last proof, and found no fault. True claims raised no alarm on 1,000 random days with no hidden pause.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
