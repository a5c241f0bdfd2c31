# N20. Busy hosts make a few messages be named as late that were on time

Status: open

**How it showed.** `scale/250-cranes-trunked` filled 32 cores to 85%, and [the second check](../../decisions/checking-deliveries-again.md) named 1 to 2% of its messages. No clock had paused. The aim is under 0.002%.

**Cause.** A trace of 30 streams on five cores showed two parts.

1. A report waits in every thread on its way. The quickest took 0.4 ms longer than the fibre, and the median 2.8 ms, of which 0.8 ms were in the sender's socket. The bound comes from the quickest ever,
   and often no report of the next 0.8 s is as lucky. So nine in ten corrections were of 0.5 to 1.5 ms.
2. So small a correction should name next to nothing. But the messages that wait behind a loss are delivered together, and were remembered as one run with the time that its oldest had left. A named run had 27 messages on average.

**What is mended.** Near the deadline, a run now ends when the time left changes. And the sender echoes the kernel's time of a report's arrival, in the form that is never too early.
That sample is the one that an idle sender would have taken, so the proof is the same. A simulated host that was paused gives the time of the read, since its kernel stood still too.

| named though on time | before | finer runs | and the kernel's time |
| --- | --- | --- | --- |
| real processes, 30 streams on five cores, two runs of 900,000 messages | 2,204; 3,672 | 114; 232 | 192; 56 |
| simulated, a sender that loses its core for 4 ms of each 17, four seeds of 150,000 | 5,439 | 1,027 | 62 |

**What is left** is about 0.01 to 0.02%. A wait in a relay that lasts 0.8 s is a queue on the way back, and [no receiver can tell that from a pause](../limits/N17-false-late.md). Its share was not measured.
The rest is not proved to be unavoidable: a report's wait between its stamp and its send, and the heartbeats' waits, which count as a rise of the upper bound. The simulated case has no busy relay.
Hosts that are so overloaded that they lose 40% still name 1.2 to 1.6% more.

**A lead.** Giving up on a loss sooner would leave the waiting messages more time, but would turn late repairs into losses. It was not tried.

**Test,** expected to fail: `reports_that_wait_at_a_busy_sender_make_no_message_be_named_as_late`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
