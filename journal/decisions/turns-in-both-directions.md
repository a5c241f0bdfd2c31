# Turns for an end that both sends and receives

## The problem

A prototype of the packet path gained most from long turns: 0.73 µs a message at a centre that only receives, and a ninth of the time at one that only sends.
But a real centre also sends 100 commands a second to each crane. The thread had one length of turn, a twentieth of its least slack in either direction ([wake-ups.md](wake-ups.md)).
The commands' 13 ms on the microwave path held that at 0.65 ms, and the prototype lost its gain.

A profile of the centre in `250-cranes-both-ways`, with 32 cranes on one thread and the fibre cut, in % of its time:

| | |
| --- | --- |
| video: reading, checking, decoding and delivery | 62 |
| control packets that it reads: the clock's check; reports; the rest | 4.1; 3.5; 3 |
| commands, their repeats and the ticks that ride with them: taking in; writing; packing and sending | 3.4; 11; 4.1 |
| the rest of the visits and turns | 9 |

## The design

Sending and reading each have their own interval, in `hawser-worker/src/endpoint/pace.rs`. The turns between two readings take messages and serve timers, and leave the sockets alone.
The rule is the same for every end. It follows from the streams, and not from the end's role.

A thread that reads over 25 MB/s, and works for a tenth of its time, reads after a fifth of its receivers' slack, or 2.5 ms at most. It sends after a tenth of its senders' slack, or a twentieth if one has high priority.
It reads in every turn if any input is urgent: a stream of high priority, hop receipts or fast reports. So one urgent stream towards the centre ends the gain, until high priority has a socket of its own.

- **A late reader loses nothing that has arrived,** if it reads before it gives up. So a hole ends the interval at four fifths of the time that it has left.
- **A report that waits in a socket must not look like a cut.** Each connection's time for an overdue report is kept too, and the thread reads from 1.5 ms before it.
- **The turns that only send share their slices with the next that reads.** A slice grows with what the neighbours took in the last turn. After a turn that only sent, that would be nearly nothing.
- **No more may gather than one turn reads,** which is 1 ms of work. So the interval shrinks once the thread is over 40% busy. Without that, a centre that was 80% busy missed 786 and 1,429 messages, against 99 to 462.
- **The longer wait may fill only an eighth of a socket,** and not half, like a usual turn. That is a precaution. We took it for the cause of false alarms with small sockets, and it was not:
  the test states its load as a share of the measured capacity, which had risen by 3%.
- **Bytes alone do not make a thread busy.** The handshakes of a hundred connections reached 27 MB/s for one window.
- A thread that is behind, or has paused a stream, reads in every turn.

**Removed again:** a visit for a repeat or a repair that only transmits, and does not poll the deliveries, the adapters, the hand-over and the recorder. It gained under 1%.
It is in "Let a visit for repairs only transmit, and read in long turns".

## What each change gains

From `hawser lab` with rings and 18 cranes, 8 s with the cut after 3, on five cores of a busy Xeon. The builds have no link-time optimisation, which makes them about 1.4 times slower. So 18 cranes fill a thread as 25 would.
Times are divided by the proxies' time in the same run. All figures are of the first form, before the limits by work, sockets and busy share, and before the new paths for each packet.

| | the centre | the cranes |
| --- | --- | --- |
| `both-ways`: visits that only transmit (two runs) | 1.00, 0.99 | 1.00, 1.00 |
| `both-ways`: the two intervals (two runs) | 0.93, 0.96 | 1.00, 1.03 |
| `trunked`: both, with the sender's longer turns (one run) | 0.89 | 0.88 |

Misses are from the simulator: 16 cranes, threads for all roles, 8% of loss on both radios, the fibre cut after 1 s, and 15 seeds of 8 s.

| | missed, of 4 million | video: median; 99%, ms | commands: missed; median; 99%, ms | wire ratio |
| --- | --- | --- | --- | --- |
| `both-ways`, one interval | 738 ± 74 | 29.9; 46.1 | 31; 28.0; 42.3 | 2.903 |
| two intervals | 581 ± 65 | 30.9; 47.5 | 36; 28.0; 42.3 | 2.902 |
| `trunked`, one interval | 960 ± 97 | 29.9; 46.4 | | 3.057 |
| two intervals, with the sender's longer turns | 1,045 ± 103 | 31.2; 48.0 | | 3.052 |
| two intervals | 1,066 ± 104 | 30.7; 47.6 | | 3.059 |

## Longer turns at a sender, and the test that stopped them

They are worth about a tenth at the centre of `trunked`, and nothing in `both-ways`, whose cranes receive commands.

They failed `a_stall_does_not_hide_the_start_of_an_overload_from_a_sender`, which allows the alarm 25 ms more after a stall. That test plays one phase of the line's windows of 100 ms. We moved its start in ten steps of 10 ms:

| | phases that break the limit | mean ms to the alarm: calm; after a stall |
| --- | --- | --- |
| turns as before | 5 of 10 | 165; 200 |
| longer turns | 6 of 10 | 170; 218 |

So the product kept that limit only by luck. **We guessed wrongly** that the line's windows began anew at the end of a stall. A trace shows another cause. A sender at three times its capacity sheds its whole queue, and its next turn
is short and finds a short wait. That window counted as caught up, though it had shed nine tenths, and paid debt back. Now a window is behind if it has shed and was 95% busy.

| ms to the alarm, over ten phases | calm: mean; worst | after a stall |
| --- | --- | --- |
| before | 172; 200 | 218; 275 |
| a window that sheds is behind, unless it has had a short turn | 172; 200 | 208; 275 |
| unless it was under 95% busy | 172; 200 | 190; 225 |

The test now holds both figures to its 25 ms. The rest of the difference is not traced. After the later changes of the sender, it passes without this fix too.

The batch that was taken back also had 21 alarms in `frequent_stalls_raise_no_alarm…`, where the record has 19. That figure is one alarm for each of 19 cranes, so two had a second one. With both halves alone it is 19 on all eight seeds. The 21 did not come again, and is not traced.

## What it costs

- The median delay of video rises by 0.8 to 1.1 ms.
- A heartbeat is dated when it is read. So its jitter at a busy receiver of video grows, from the 0.65 to 1.5 ms of a turn to 2.5 ms. The clock's rules are the same, but [the pauses that jitter can hide](../../docs/clocks.md) are that much longer.
  The kernel's timestamp would not have that jitter, but it may be too early after a step of the wall clock, and the bound needs a time that is never too early.

## Not built

- **Reports held until the tick.** A report becomes overdue about 28 ms after the last, so a hold of up to 20 ms would mostly wake that timer.
- **A cheaper command.** With its repeats and ticks it takes about 30 µs of the centre. A repeat rides only with packets of its own path, and otherwise has a timer of its own.

[A slower control plane](calm-connections.md) was tried too.
