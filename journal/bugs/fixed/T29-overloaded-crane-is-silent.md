# T29. An overloaded sender with one peer raises no alarm, and keeps no stream whole

Status: fixed

**Who found it.** A black-box test, on real processes.

**How it showed.** A sender with one peer and 16 streams shared its core with 15 busy programs. It missed 99 to 100%, and raised no alarm in 4 runs of 4. With a second peer the alarm took 3 to 6 s. No stream stayed whole.

**Cause.** The alarm for messages that wait was off on a thread with one connection. It also counted intervals, and on a starved thread each lasts as long as a turn: 84 ms in place of 25.

**Fix** (`endpoint/load.rs`). The alarm is on for any number of connections, and a long interval counts for its length.

**Test.** `an_overloaded_sender_with_one_peer_raises_the_alarm`. It failed before the fix, and with only its first half.

**Cost.** None was measured. It changes only when the alarm is raised.

**Still open.** A thread pauses a connection's streams of one priority together, and never the last such class. So if all of a crane's load has one priority, nothing is paused and nothing stays whole.
A fix needs pauses for single streams, also in the frame that a receiver sends. It was not tried. Expected to fail: `an_overloaded_sender_with_one_peer_raises_the_alarm_and_keeps_a_stream_whole`.

**A test was replaced.** `the_last_stream_is_never_paused` took the absence of the alarm as its sign that nothing was paused. So it demanded silence from an end that missed everything, which is this bug.
It now counts the paused messages themselves, demands the alarm, and shows with a second stream that the count can rise. Its workload and seed are unchanged.

## The attack on real processes

By a black-box test, at 68912aa6. In the first case the alarm came after 0.78 to 0.84 s, in three runs, and not in the control. **A sender under a CPU quota, which stands still for most of each 100 ms, still missed 54% with no alarm.** That is the open case of [T32](T32-starved-receiver-has-no-alarm.md), at the other end.
A second reading agrees that the old test was wrong, and that the new one is as strict.

## With one line

[The line](../../decisions/one-line.md) pauses single streams. In `an_overloaded_sender_with_one_peer_raises_the_alarm_and_keeps_a_stream_whole` the first stream now misses nothing.
