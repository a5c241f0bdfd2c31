# T32. A starved receiver with one peer missed nearly everything, with no alarm

Status: fixed

**How it showed.** A black-box test found it, on real processes. A receiver of 16 streams from one peer shared its core with seven busy programs. It missed 95 to 97%, and raised no alarm in 2 of 3 runs.
One that was stopped for 70 to 97 ms of each 100, as under a CPU quota, raised none either.

**The cause.** A receiver raised the alarm when it paused streams, when a connection was deferred for a second without a break, or when it refused to excuse a stall. With one peer and one priority it has nothing to pause.
It catches up again and again by shedding, which is a break. And stalls in every interval begin no recovery that could be refused.

**The fix.** `endpoint/strain.rs` adds up the time in which the thread sheds useful packets after a long wait, other than to work off a past stall, and takes away the time in which it keeps up. At 400 ms the alarm is raised, unless streams are paused or the thread is flooded.
One interval counts for at most 150 ms, so one stall is not enough.

**Test,** which failed before in all its six cases: `a_starved_receiver_with_one_peer_raises_the_alarm_within_a_second`.

**What is left.** Stopped for 70 ms of each 100, a receiver misses 23% and has no alarm within a second. That case of the test is expected to fail. The first rule, below, passed it.
Which share shows it depends on the phase of the ticks, so the test tries five, from 66 to 74 ms.

**Tried first.** To count every interval that is behind failed two tests: `the_last_stream_is_never_paused` and `frequent_stalls_raise_no_alarm_on_a_thread_that_is_all_but_full`. So the rule was narrowed.

**The first case.** With that first rule, on real processes, the alarm came after 0.65 and 0.72 s beside seven busy programs, and after 0.69 s with 15 ms of each 100. The control raised none. Each was run once. For the narrower rule, see [the attack](#the-attack).

**Cost.** None in format or speed, and no stream is paused that was not before. So such a receiver still keeps no stream whole, as in [D6](../fixed/D6-overloaded-receiver-keeps-nothing-whole.md).
A thread that is too late for less than half of the time gets no alarm from this rule.

**Second reading,** of the sixth case. The test came with this fix, so no older test was made weaker. That case has the same steps, load and limit as the other five, and only its last assertion is excused.
It shows a real fault, and the status and the README say so. So it is sound as an open bug, and does not count as fixed. The two older tests that the first rule failed are unchanged.
Any case passes with no alarm if under 5% miss. None does so now: the five miss 34 to 100%, and raise it.

## The attack

A black-box test ran the first script on the narrower rule, on real processes (at b9b5232e). Beside 4, 5, 7 and 15 busy programs the alarm came after 0.5 to 1.7 s, and two controls raised none.
With 35, 30, 20, 15 and 3 ms of each 100, it came after 3.83, 1.87, 1.36, 1.01 and 0.61 s. Every miss had its number, and none was silently late.

**Still open.** The black-box test found that what is left is wider than a quota, and than one peer. Beside three busy programs, the receiver missed 24 to 55% in a fault of 8 s, and raised no alarm at all, in 4 of 4 runs. With a second peer that was absent, it missed 63%.
It is not new with the fix. No fix was tried, for lack of time.

By reading, `is_too_late` needs shedding and a long wait in the same interval, and every other interval is taken away in full. With turns of a few milliseconds on the core, too few count.
A lead is a rule on the outcome: the share that the thread has shed or dropped in the last second.

No test shows this case. In virtual time, a receiver had a quarter of its core in turns of 3 to 6 ms, with work that cost 1 to 8 times the usual. Each of the 24 cases either missed under 0.2% or raised the alarm.
On real processes the outcome depends on the speed of the core, so a test there would not be certain.

## With one line

[The alarm](../../decisions/one-line.md) now follows the outcome: input lost for want of time, for 500 ms with no break. All ten shares of the test raise it within a second.
