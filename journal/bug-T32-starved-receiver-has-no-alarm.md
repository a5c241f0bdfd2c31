# T32. A starved receiver with one peer missed nearly everything, with no alarm

Status: fixed in part

**How it showed.** A tester found it, on real processes. A receiver of 16 streams from one peer shared its core with seven busy programs. It missed 95 to 97%, and raised no alarm in 2 of 3 runs.
One that was stopped for 70 to 97 ms of each 100, as under a CPU quota, raised none either.

**The cause.** A receiver raised the alarm when it paused streams, when a connection was deferred for a second without a break, or when it refused to excuse a stall. With one peer and one priority it has nothing to pause.
It catches up again and again by shedding, which is a break. And stalls in every interval begin no recovery that could be refused.

**The fix.** `endpoint/strain.rs` adds up the time in which the thread sheds useful packets after a long wait, other than to work off a past stall, and takes away the time in which it keeps up. At 400 ms the alarm is raised, unless streams are paused or the thread is flooded.
One interval counts for at most 150 ms, so one stall is not enough.

**Test,** which failed before in all its six cases: `a_starved_receiver_with_one_peer_raises_the_alarm_within_a_second`.

**What is left.** Stopped for 70 ms of each 100, a receiver misses 23% and has no alarm within a second. That case of the test is expected to fail. The first rule, below, passed it.

**Tried first.** To count every interval that is behind failed two tests: `the_last_stream_is_never_paused` and `frequent_stalls_pause_nothing_on_a_thread_that_is_all_but_full`. So the rule was narrowed.

**The first case.** With that first rule, on real processes, the alarm came after 0.65 and 0.72 s beside seven busy programs, and after 0.69 s with 15 ms of each 100. The control raised none. Each was run once. The narrower rule has run only in virtual time.

**Cost.** None in format or speed, and no stream is paused that was not before. So such a receiver still keeps no stream whole, as in [D6](bug-D6-overloaded-receiver-keeps-nothing-whole.md).
A thread that is too late for less than half of the time gets no alarm from this rule.

**Second reader,** of the sixth case. The test came with this fix, so no older test was made weaker. That case has the same steps, load and limit as the other five, and only its last assertion is excused.
It shows a real fault, and the status and the README say so. So it is sound as an open bug, and does not count as fixed. The two older tests that the first rule failed are unchanged.
Any case passes with no alarm if under 5% miss. None does so now: the five miss 34 to 100%, and raise it.

## The attack

Nobody else has tried to break it yet.
