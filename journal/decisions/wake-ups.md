# How often a worker wakes, and why the ingress does not coalesce

## The problem

A thread that sleeps between packets pays more for waking than for the packet, and sends each datagram alone where a run
would cost little more. Waiting a moment gathers work, but the moment comes out of the deadline at the sender, at the
relay and at the receiver.

## What was tried

A worker whose last wait was shorter than `TURN` sleeps out the rest of a `TURN` without watching its sockets. One whose
work comes more seldom than that never does, so a lone crane pays next to nothing.

Sixteen console streams (32,000 messages/s, 2.46 datagrams for each) went through a sending gateway, three relays and a
framed receiving gateway, one thread each, in one process on loopback, with no loss or delay and every byte checked. CPU
is user and kernel time of those five threads; the delay is from the application's send to its socket. Three runs of 2 s
each, alternated, on twelve cores of a virtual machine whose other cores were busy:

| `TURN` | µs for each message | delay p50, µs | delay p99, µs |
| --- | --- | --- | --- |
| none | 36.3, 39.5, 35.5 | 214, 283, 230 | 441, 749, 544 |
| 100 µs | 42.8, 45.4, 43.4 | 242, 269, 283 | 458, 510, 527 |
| 250 µs | 33.1, 33.3, 33.7 | 515, 576, 566 | 1,016, 1,118, 1,013 |
| 500 µs | 26.9, 26.0, 24.9 | 1,031, 907, 915 | 1,854, 1,668, 1,572 |

With one stream, none and 250 µs could not be told apart: 53 to 57 µs for each message, and a p50 near 200 µs.

The guess was that any pause would save time. It was wrong: 100 µs is dearer than none. It made more wake-ups (about
30,000 a second against 21,000), presumably because a pause that gathers nothing is followed by a second sleep.

250 µs saves a tenth of the CPU for 0.3 ms. 500 µs saves three tenths for 0.7 ms, and for over a millisecond at p99. A
millisecond costs about a tenth more misses in long fades, and misses come before cores, so it was 250 µs. A busy
thread later stretched it (`endpoint-speed.md`). [The present rule](#turns-follow-the-slack) has replaced that, and the next section's.

## Longer turns while nothing is urgent

One crane's receiver spends most of its time on waking, and at 03499c7 it took 1.23 times what 0.1.0 took. But most of its packets have 20 to 50 ms to spare. Since 49e0c09, an end takes a turn only every millisecond
unless it has a message to send, or a missing packet is within 12 ms of its deadline. It also transmits nothing in answer to a routine control packet. The lone receiver then took 31.4, 32.7 and 29.3 µs, against 37.7, 42.4 and 36.5 for 0.1.0.

**A wrong guess:** we thought that only a missing packet could be urgent. With a deadline of 10 ms on a path of 8 ms, every packet is, and over half were lost to the sleep. A stream whose last message had under 4 ms to spare now
keeps the turns short.

Turns of 2 ms for all roles saved 8% of their time, and added 3 ms to the median delay, where 1.5 ms is allowed. For one crane alone they are worth more. Three pairs of runs beside 0.1.0, on a Xeon:

| turns with time to spare | the receiver's time, of 0.1.0's | median delay over 0.1.0's |
| --- | --- | --- |
| 1 ms | 0.64 | 0.45 ms |
| 1.5 ms | 0.61 | 0.8 ms |
| 2 ms | 0.45 | 1.1 ms |

The gain is about 1% of a core, which is not worth another millisecond for a command. So the turn is 2 ms only for a nearly idle thread that has no stream to send and receives none of high priority, such as
one that only receives video. **A crane that also takes commands stays at 0.64.** A lone sender takes 1.2 times what it took in 0.1.0; we did not find one cause for that.

## Turns follow the slack

`Tempo` stretched a turn to twice its work, so a thread stayed half busy however fast its code was, until its turns were down to 250 µs. No timer could be over 500 µs late, and
with 32 connections one is always due. An end had three more rules for spare time, a relay had none, and the simulator had no `Tempo`.

Now there is one rule, in `hawser-worker/src/gathering.rs`: a twentieth of the least slack, from 250 µs to 1.5 ms, or 2 ms at a relay. Timers wait for the turn too. The tables are from its first form, which went up to 2 ms.

64 cranes of `250-cranes-trunked` on ten cores of a busy EPYC, all paths up. One run each, in µs for each message, and divided by the proxies' time as a ratio to the first row:

| turns of sender, relay and receiver | sender | relays | receiver | median delay, ms |
| --- | --- | --- | --- | --- |
| `Tempo` | 10.9 | 8.3 | 11.6 | 13.4 |
| all 1 ms | 10.5 (1.00) | 7.0 (0.88) | 11.3 (1.02) | 13.4 |
| all 2 ms | 9.8 (0.98) | 6.0 (0.80) | 10.5 (1.00) | 15.8 |
| by the slack: 0.65 ms; 2, 1.35 and 0.65 ms on the three paths; 2 ms | | 7.7 (0.88) | 11.5 (0.95) | 14.9 |

So by itself it gains a tenth at the relays, and nothing yet at the ends, which were three quarters busy and so had long turns already. Its use there is that they keep them as they get faster.

Misses are too rare to count on real processes. These are from the simulator: 16 cranes with threads for all roles, the fibre cut, 8% of loss on both radios, 7 seeds of 16 s. Each is good to about 0.15.

| turns | missed, of 10,000 | median delay, ms |
| --- | --- | --- |
| as the simulator had them before | 1.47 | 28.9 |
| all 250 µs | 1.31 | 28.3 |
| only the sender's at 1 ms; at 2 ms | 1.73; 1.82 | 28.9; 29.7 |
| only the relays' at 2 ms | 2.08 | 29.3 |
| only the receiver's at 2 ms | 1.53 | 29.4 |
| by the slack, with a hole's time counted twice; not counted | 1.70; 1.47 | 29.9 |

- **A twentieth, and not a tenth.** Three threads wait, and a path's last repairs are planned with only a sixteenth of its window to spare. A tenth gives 2 ms nearly everywhere, which breaks the 1.5 ms that the median may grow by.
- **A failure: a tenth up to 1 ms, and twice as much at a receiver** (76a27cf5, "Let a turn take a tenth of a short slack, and a receiver twice as much"; removed in 9b835039). The slowest path's 13 ms hold its sender and its relay at 0.65 ms.
  With 1 ms they took 1 to 6% less, and the receiver no less. But the misses rose from 1.51 to 1.87, and with a tenth throughout, up to 1.5 ms, from 1.72 to 2.12.
- **Up to 1.5 ms, and not 2.** With 2 ms and all paths up, the median delay of 64 cranes grew by 0.3, 1.5 and 1.9 ms in three comparisons, and a lone crane's by 0.35. After the cut it did not grow. With 1.5 ms it grows by 0.5, as the median of three pairs.
- **A wrong guess: that a hole needs short turns all along.** The simulator shows no gain from any rule for holes. But the timer that ends a hole has only 2 ms to spare, and without the rule one real run of two lost 0.26%. So the turn is a fifth of what is left.
- **A failure: a nearly full path as little slack.** Its pacer leaves it idle if a timer is over 500 µs late. But one such crane among 32 then shortened every turn, and the sender took 12.0 µs. Now only that connection's timers end a turn early.
- **A relay has no deadlines.** Its hop reports had only the *longest* horizon of an end's streams, so a transfer would have hidden a command. They now add the least, where that differs.
- **But 2 ms at a relay.** With 1.5 ms there, running streams keep 98.8% as a rush begins, where `adversity/rush.rs` demands 99%. With 2 ms they keep 99.3%, and the ends' turns make no difference. The cause was not traced, and 2 ms only once the rush is known does not help.
  One length for all failed each time: 2 ms (27c0b351) broke `each_threads_turns_follow…` and `a_relay_cannot_hide_its_losses…`, and 1.75 ms broke T32's test. So these two lengths are partly fitted to tests that hang on a phase.
- **The cost.** A relay adds up to 2 ms where it added 0.6, and a lone crane's steady stream waits as long as a centre's. Only a shorter deadline shortens that.

**Where turns gain most is with small messages.** With 128 cranes of 100 messages of 64 bytes a second, all roles took 174 µs for each. With turns of 250 µs they took 241, and a4f87b33 224.
They missed 3.3, 1.8 and 2.5 of 10,000, as medians of three runs. The simulator gave 0.68, 0.58 and 0.61. So the misses may be a tenth to a third higher, which so few runs cannot tell.

## The clocks of a turn

`now()` read three clocks, and each turn read 21 more to look for a step of the wall clock. That search now reads one, and measures with care only if that shows a change.
`now()` reads two, since no suspension fits between two readings of `CLOCK_BOOTTIME` that are under 1 ms apart. The worker's own accounts use `quick_now()`, which reads one, and is as if a suspension had come just after it.
By itself that halved the ends' time in clocks, from 0.8 to 0.4 µs a message. A relay now reads 0.4 clocks for each message, where it read 2.0.

Not built: one reading of `CLOCK_BOOTTIME` for all uses, with the raw clock extrapolated between looks. It would save under 0.1 µs, and a slew would make it wrong by up to a tenth of that interval.
Not changed: each turn still asks a timer whether the wall clock was set. That is a fifth of a relay's system calls, but it bounds how long two steps that cancel out can hide.

## GRO at a gateway's ingress

What overflows the ingress socket must become numbered losses, by the kernel's count of drops. A small socket was sent
100 runs of 10 datagrams and then read:

| | read | counted as dropped | unaccounted for |
| --- | --- | --- | --- |
| without GRO | 71 | 929 | 0 |
| with GRO | 120 | 88 | 792 |

The kernel counts a dropped run as one. With GRO the sending gateway took 12.1, 12.4 and 11.7 µs for each message, against
12.4, 12.6 and 12.4 without, and that only because the application sent runs. So the ingress goes without GRO. The paths'
sockets keep it, since the protocol counts their losses itself.
