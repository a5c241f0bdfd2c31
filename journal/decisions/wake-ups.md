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
millisecond costs about a tenth more misses in long fades, and misses come before cores, so it is 250 µs. A busy
thread now stretches it (`endpoint-speed.md`).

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
