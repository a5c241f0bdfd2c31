# A relay with more work than time

[Today's rules](a-relay-sheds-nothing.md) have replaced most of these.

## The problem

A full relay stopped recoding, and then dropped a part of every stream. What it did forward had waited 20 to 35 ms in its socket. So no
connection was whole, and every sender answered the loss with more repairs.

## The design

Each thread carries a *share* of its connections, from 1/64 to 1. Each connection and path has a fixed rank from 0 to 1, and is carried if its
rank is below the share. So refusing a packet needs no look-up and no tag check, and the same connections stay whole for as long as the overload lasts.

- **The share falls** after 40 ms of work without emptying the socket, by the ratio of the rate of service to the rate of arrival. Both are known from the
  kernel's timestamps and its count of drops. The longest batch of the period is left out, so a stall does not count.
- **It also falls for a standing queue** of over 5 ms. Large batches can empty the socket each time, although the thread is full.
- **It grows** by three quarters of the room that the measured load leaves, because a sender that comes back costs 1.35 times as much at first.
- **It does not fall in a flood**: when most input is without a token, over its rate, or from a few connections that the fair queue has deferred.
- **Both ends are told at once**, with the status that a full relay already had. They move to another relay, or stop sending on the path.
- **Streams of high priority are refused last.** An end lists them in its hop report. A relay cannot check that, so every connection has the same small allowance. One that exceeds it has no urgent stream for 5 to 10 s.
- **The relay says which losses were its own**, and the senders leave them out of their estimates. See below.
- A connection's paths have ranks 3/8 apart. If the relays of three paths all carry half, every connection keeps a path.

## What was tried

These are from `hawser-lab/tests/relay_overload/`: real ends in virtual time, with one path each, at twice the thread's capacity, which was then 33
connections. Reading a datagram costs 8 µs there, and sending one 22.

| | whole connections, in the second second |
| --- | --- |
| drop the refused connections' packets, and expect their senders to stop | 3 |
| and an end sends no data to a relay that refuses it | 20 |
| and one measured step, in place of steps that double every 20 ms; and both ends are told at once | 24 |
| and growth by half of the room, up to a load of 0.97 | 25 |
| and a refused end sends one control packet for each hop report | 26 |

**The wrong guess** was that a sender stops on a path that is down. If it has no other path it goes on, since only the way back may be cut. Reading
those packets took the whole thread. The doubling steps overshot to a share of 0.12, because they did not wait for the senders to react.

**Taking back some growth at a load above 0.985**, as an endpoint does, changed nothing: 0.86, 0.81 and 0.88 of the capacity in three seconds, against 0.85, 0.80
and 0.87. It was left out.

## Senders that remember the overload

Senders came to learn in one second that a path is clean, and then cost the relay a quarter to a third less. The tests failed. Those that an overloaded relay kept had seen it drop their packets for 50 ms, and added repairs for
that for over ten seconds. A step before any loss would need a period of 10 ms, and a burst of frames would then be taken for overload. So the relay now sets the flag *dropped* in its status, and a sender takes back its last estimate of loss.

| in virtual time, at twice the capacity | delivered, from the third second | whole |
| --- | --- | --- |
| without the flag (500 messages a second; the other rows have 1,000) | 67 to 71% | 65 to 71% |
| the flag after a step | 85 to 87% | 80 to 87% |
| and no growth of 4% unless it fits | 84 to 88% | 80 to 87% |
| and the flag while a connection is refused, and quicker growth | 93 to 94% | 87 to 93% |

The first two seconds deliver 93 and 87%, with 0 and 76% whole. The growth's constants were chosen on this test.

The same happened after a stall: at 70% load, the repairs for a stall of 40 ms overloaded the relay. Since 2093c30 it sets the flag after a stall of over 30 ms too, and now also after a shorter one that has filled its socket.
The price is that a sender adds no repairs for a relay that stalls often. A lying relay can freeze the estimate of its own path. The quick test for a failing path does not use that estimate. No test attacks the flag.

## With real ends as processes

At f9bbffd, in `hawser lab`, with consoles on one clean path through a relay of one thread. A real-time program took 150 of every 200 µs of that thread's core, so that the ends could overload it from one machine.
The machine's speed changed from minute to minute, so each overload follows a run at about the capacity. Figures are in cranes, from the third second on.

| offered | on time | whole |
| --- | --- | --- |
| 34 | 29.9, 33.1, 30.9 | 23, 30, 23 |
| 70 | 29.6, 30.4, 30.4 | 24, 24, 24 |

So it keeps 92 to 99% on time, but only 73 to 80% in connections that miss nothing. Six earlier runs with 68 cranes had no such comparison. They kept 34, 36, 40, 19, 21 and 18 on time, where 36 had fitted before the first. We take the last three for a slower machine.

Three of those six had commands of high priority for every crane, and none of their 61,200 commands was missed. In three more runs the load fell from 68 cranes to 24. From a second later, two had at least 99.99% on time. The third had 94%,
with the relay still full.

## What is left

- **Near its capacity a relay refuses and takes back the same few connections.** That is why fewer are whole than on time. One run with 30 cranes, at 76% load, refused 13 of them for a moment.
- A crane whose only path refuses it hears of its losses late, as after a cut.
- Fewer than eight connections that fill a thread are left to the fair queue, which gives each a part.
