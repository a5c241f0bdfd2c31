# N20. Busy hosts make a few messages be named as late that were on time

Status: fixed in part

With [the new check](../../decisions/brackets.md), the test's busy sender has under 0.001% named needlessly on its eight seeds, in place of 0.048%. The aim is 0.002%, which two of 16 further seeds still missed, with up to 0.016%.
The kernel's time of a report's arrival was tried again, and gained nothing on 24 seeds. Real processes were not measured again.
A route with jitter that becomes shorter names nothing: `a_route_with_jitter_that_becomes_shorter_than_ever_makes_no_message_be_named_as_late`. The rest is the earlier record.

**How it showed.** `scale/250-cranes-trunked` filled 32 cores to 85%, and [the second check](../../decisions/checking-deliveries-again.md) named 1 to 2% of its messages. No clock had paused. The aim is under 0.002%.

**Cause.** A trace of 30 streams on five cores showed two parts.

1. A report waits in every thread on its way. The quickest took 0.4 ms longer than the fibre, and the median 2.8 ms, of which 0.8 ms were in the sender's socket. The bound comes from the quickest ever,
   and often no report of the next 0.8 s is as lucky. So nine in ten corrections were of 0.5 to 1.5 ms.
2. So small a correction should name next to nothing. But the messages that wait behind a loss are delivered together, and were remembered as one run with the time that its oldest had left. A named run had 27 messages on average.

**The second part is mended.** Near the deadline, a run now ends when the time left changes. That changes no packet and no delivery.

| named though on time | before | finer runs | and the kernel's time, not kept |
| --- | --- | --- | --- |
| real processes, 30 streams on five cores, two runs of 900,000 messages | 2,204; 3,672 | 114; 232 | 192; 56 |
| simulated, a sender that loses its core for 4 ms of each 17: four seeds of 150,000 together | 5,439 | 1,027 | 62 |
| the same, on the eight seeds of the test | 1.32% | 0.27% | 0.018% |
| the same, the mean of 19 seeds | not run | 278 ± 60 | 14 ± 5 |
| lost in those runs | not run | 3,711 ± 498 | 4,552 ± 516 |

The 250 cranes were not measured again on a quiet machine.

**Tried, and not kept.** In commit 72ff42a1, the sender leaves its own wait out of each echo. That is the sample that an idle sender would have taken, so the proof is the same.
The tests of pauses pass, if a simulated host that was paused gives the time of the read. But the misses in all did not fall, and it is not known whether the added losses are luck.
It also changes every simulation with a thread, and `stalls.rs` and `overload.rs` were not run to their end. Settle those two points, and then restore it.

**Two causes went with [the old check](../../decisions/checking-deliveries-again.md#three-limits-for-a-later-echo).** It suspected a step even when a fall was only its allowance for jitter: 563 needless reports on one seed of `congestion/flapping-route`.
And each correction reached on until the echoes rose, for up to 0.8 s, so small ones could overlap and add up. One now reaches only to the next tick's echo, whose gain was not measured by itself.
Seed 4,200,021,596 of the swarm still has about 100 commands counted as missed after a restart, with either check. They seem to be needless reports, and were not traced.

**What is left.** A wait in a relay that lasts 0.8 s is a queue on the way back, and [no receiver can tell that from a pause](../limits/N17-false-late.md). Its share was not measured.
The ends' own waits are not proved to be unavoidable.

## A reserve, tried and not kept

With 48 to 60 streams on ten cores, corrections covered two thirds of the time, and most were of 0.5 to 1 ms. In two thirds of that time the best echo was good enough, but no second one agreed. Nearly all named messages had under 1.5 ms left.
They were a twentieth to a third as many as the lost ones, so they are never the larger part of the misses.

Commit 212d5c72, "Try a reserve in the clock bound, and keep every lasting rise", lowers the bound by each small shortfall, and halves that every 30 s. A hole is then given up that much sooner.
Eight runs of 15 s on real processes each had all four rules, on a quarter of their streams, with 3 million messages for each rule. The committed form also limits the reserve to the path's jitter, which these runs did not.

| | lost | named needlessly | both |
| --- | --- | --- | --- |
| no reserve | 2,252 | 245 | 2,497 |
| the reserve | 2,298 | 6 | 2,304 |
| with 0.5 ms more | 3,357 | 11 | 3,368 |
| the reserve, with up to 0.75 ms less of the guard | 3,217 | 45 | 3,262 |

So it meets the aim, but only moves the misses: without the one overloaded run, the first two rows have 904 and 947. And `edge/jitter-spells` missed 0.031% in place of 0.022%, which breaks its limit.
The kernel's time was played again too, on 14 seeds of the test: 30 were named in place of 187, and 3,297 ± 840 lost in place of 2,044 ± 443.

**The next step** is to keep the reserve only while either end's thread is loaded, and to find why the kernel's time adds losses.

**Test,** expected to fail: `reports_that_wait_at_a_busy_sender_make_no_message_be_named_as_late`.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| The ends and relays are nearly full, and messages are lost | A few messages that waited behind each loss are named `late` too: about 0.3% of all, when 2% are lost. A relay's wait looks just like a pause, so not all of that can be avoided | Leave the hosts more room, or set `clock_error` |
