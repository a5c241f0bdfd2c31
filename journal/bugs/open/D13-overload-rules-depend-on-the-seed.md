# D13. Near its capacity, a thread that stalls pauses too much or too little

Status: open

**How it shows.** These tests of `hawser-sim/tests/stalls/main.rs` passed on their own seeds. [On others](../../decisions/seeds.md), a4f87b33 breaks their limits. No run broke safety.

| case | limit | seeds that break it | worst |
| --- | --- | --- | --- |
| a receiver that is all but full, and stalls for 30 ms in 450 | pauses nothing | **18 of 20** | 31 alarms |
| a receiver with 16 cranes that stalls for 45 ms in 200, and misses 12% | an alarm within 2 s | 8 of 24 | none |
| the same with 17 cranes | an alarm within 2 s | 1 of 24 | none |
| the same, after 2 s | 96% of the commands | 6 of 20 | 87.3% |
| an overloaded receiver that also stalls | 1.5 times the alarms | 2 of 20 | 1.58 |
| a sender that is just full, and stalls for 95 ms in 700 | 81% on time | 8 of 20 | 75.5% |
| an overloaded sender with those stalls | 0.05% of the messages reported late | 2 of 20 | 0.17% |
| video of high priority at the start of a sender's overload | 99.9% on time | 10 of 20 | 99.63% |
| a stream beside one that takes all of the connection's time | no loss reported late | 3 of 20 | 4 |

**Cause.** Not looked for. In the first row the test's own seed was the exception, so that behaviour was never really there.

**Tests.** The first and the fourth row, and a relay at four times its capacity, are held to the record. The others now keep their limits.

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
A full receiver that stalls for 30 ms in 450 raises 3 alarms in place of 35, but still pauses a stream or two. A slower debt and a longer excuse did not end that. The receiver with 16 cranes now raises its alarm. Video of high priority still misses 0.3% as a sender's overload begins.
A relay that was back at 0.8 of its capacity had a stream that was not whole on five seeds of eight. [That is mended.](../../decisions/one-line.md#the-relays-return)

**One cause is mended in ec46915d.** A stall counted as idle time while a thread measured its room, so it could resume all its streams at once, and pause them again.
The new check of the clocks shifted the samples, and two ceilings then broke. With the fix and the same ceilings, the fifth row keeps its limit, and the fourth has 92.9% in place of 90.2%.
That is near its ceiling of 92%: the thread still needs over a second to pause enough.

## Losses beside a costly stream

The fix of [A5](../fixed/A5-unordered-losses-wait-in-overload.md) gives losses room of their own in a round of polling. `a_stream_that_takes_all_of_a_connections_time_does_not_delay_anothers_loss_reports` then passed on all eight seeds in one build, and on seven in a later one. So its ceiling stays.

## A relay's first seconds

At twice its capacity, a relay should carry 80% of that in video from 0.3 s on. From 0.3 to 2 s it carries 53 to 88% on the eight seeds, and from 2.3 s on it keeps the bar.
`a_relay_keeps_its_bars` judges both times again, and the first is expected to fail. No fix was tried.

## The receiver that is all but full

A trace of each window shows that the thread of the first row is really overloaded. From its start it is 100% busy, with a queue that grows before the first stall, and it has not caught up when the next one comes.
It then pauses a tenth, and after that it does catch up. To pause nothing it needs a cheaper packet, or senders that start with fewer repairs. There was no time for that, nor for the other rows.

[The README](../../../README.md#known-issues) lists it.

## With measured room

[The new rule](../../decisions/measured-room.md) leaves the first row at 3 to 5 alarms, where 0.3.0 had 19: that thread has 7% too little time, and pauses as many streams. The sender that is just full keeps 85%. The fourth row is still held to the record.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A relay gets twice its capacity from the start | In the first two seconds, it may carry video for only half of its capacity | Use a second path |
| A relay gets four times its capacity | On 5 of 16 seeds it misses 3 to 12% of the commands, and reports up to 4,700 losses late | Use a second path |
| A nearly full receiver stalls often | It pauses a few streams though it could catch up, and can miss up to 13% of commands | Give each token only the `rate` that it needs |
| A sender's overload begins, or a full sender stalls | Video of high priority misses up to 0.4% at first, and with stalls up to a quarter | Give each token only the `rate` that it needs |
