# N20. Busy hosts make a few messages be named as late that were on time

Status: open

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

**What is left.** A wait in a relay that lasts 0.8 s is a queue on the way back, and [no receiver can tell that from a pause](../limits/N17-false-late.md). Its share was not measured.
The ends' own waits are not proved to be unavoidable. Giving up on a loss sooner would leave the waiting messages more time, but would turn late repairs into losses. That was not tried.

**Test,** expected to fail: `reports_that_wait_at_a_busy_sender_make_no_message_be_named_as_late`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
