# Paced recovery: a rush, and takes in batches

**The problem.** Work that started together collapsed. 4,000 idle connections ran on about one core. Started together on five, under 100 were up
after 45 s. A `take --all` of 1,500 failed for over 1,400, and stopped healthy video for 11 s.

**Method.** Real processes on five cores that all hosts share: 16 centres and 16 processes of 250 cranes, three pools of two relays, no path delay, and a `keep_alive` of 5 s.
A figure is one run. The tests in virtual time are in `adversity/rush.rs`. There each crane is a host of its own.

## The causes

The profile was flat, with 46% in the kernel. So no single step was slow, and the counters told more.

1. **A start was costly.** With no congestion, each connection took 712 datagrams and 18 ms of processor time, since any change kept both ends awake for most of a second. For 4,000 that alone is 15 s of five cores.
2. **Nothing slowed a caller down, and late work was thrown away.** In 14 s one relay dropped 269,000 records as stale, and forwarded 2,314.
3. **A relay's news of its own overload kept it overloaded.** After each stall of 30 ms it sent a Status to all 8,000 ends, which was the next stall. With the first two causes mended it still sent 6.5 datagrams for each that it read.

## The choice

| option | result |
| --- | --- |
| a fixed number of handshakes in progress on each thread | Not built. A real crane has one connection, so it would never wait. Dead cranes would hold the places at a centre. |
| back off by the time without an answer, always | Not built. A lone crane cannot tell a dead relay from a full one, and must resume within 500 ms of a blackout. |
| **each thread counts its callers, and tells all when there are too many** | Chosen. Without that flag a connection calls as often as before. |

The old rule for calls beside a busy thread became the general one, in `connection/calls.rs`. A relay bounds the trunks that are being opened with the queue that it already had for replayed Initials.

## What each part gains

Each row leaves out one part. The cranes' processes did not count their own connections here, so they learnt of the rush only as separate hosts would. The relays were away for 2 s.

| left out | 4,000 start | 4,000 return |
| --- | --- | --- |
| nothing | 7.7 s | 8.6 s |
| the rush | 43 are up after 19 s | 12 |
| back-off and jitter: a call every 60 ms | 78 are up after 20 s | 16.9 s |
| a relay neither refuses nor tells idle connections | 3,872, and then back to 1,453 | 2,124 after 20 s |
| Initials wait in a rush | all but one in 11 s | 2 are left after 2 s; all but one in 12 s |
| a full thread calls only every 500 ms | 8.6 s | 13.2 s |
| a Response takes only the path that asked | 8.9 s | 8.9 s |
| late Initials are answered | 7.4 s | 6.8 s |
| calls that are far apart ask every relay | 7.9 s | 6.6 s |

The last three are within the noise here. In virtual time, the first of them took a slow centre's start from 10 to 6.5 s, and the second that of slow relays from 4.75 to 3.25 s.
The third has no measured gain. It stays because a hop counts in ticks, and would otherwise ask a silent standby only every 25 s.

| 1,500 are taken by six centres | the command | busy cranes are out for |
| --- | --- | --- |
| 32 at a time, with no rest | 1.7 s | 1.4 s |
| **16 at a time, as a rush from the start, and a rest as long as the batch** | 1.9 s | 0.05 s |
| the same with three times that rest | 2.5 s | 0.05 s |

With all parts, and cranes that count too, 4,000 started in 7 to 9 s and returned in 7 to 9 s, in three runs. On two cores, 3,434 were up after 52 s, and the number still rose.
Cranes that list their consoles need 12 to 15 s, because a listed console never backs off beyond the 250 ms of its standby.

## Wrong guesses

- **That pacing the ends would be enough.** With it alone, 441 were up after 20 s. That showed the third cause.
- **A gentle back-off.** With half to all of the time waited, the return took over 17 s. With one to two times, it took 11 s. With a limit of 2 s in place of the keep-alive, the last few came sooner.
- **That a call could be awaited from when it was wanted.** A call that was put off then caused a false `link_down`. Silence now counts from a call that was sent.
- **That back-off was harmless to a takeover.** A crane would have counted its controller's silence without calling it. Now each standby's question makes it call.
  And when six of eight relays died, 8 of 60 idle cranes went to their spare: the controller needed seven ticks to fail over, and those were now far apart. So a paced controller asks every relay at each call,
  and after an outage a crane in a rush gives it ten seconds more. None went then, nor did any of 1,500 after an outage of all relays.
  With no rush there was such a race too, since a distant relay is called only every 400 ms. When relays returned one by one, 3 of 180 cranes went, and so did those of 3 seeds in 32. With half a second more, none of the 32 does.
- **That every Initial should count at a late relay.** Sixteen replayed ones then began a rush, and cost a stream messages. Now only those of ends that are not attached count.
- **The first model in virtual time** charged a slow thread 160 µs inside each connection's step, which is more than a slice. Deferred connections then read one packet in two slices, and a few links
  went up and down for ever. No real packet costs that, so the same time is now charged to reading. Its slowest case also got a longer outage, so that all ends notice it.

## What it costs, and what is left

With a rush forced on at every host, 97 of 107 tests of idle connections, pools, rivals and consoles still passed. The other ten are about time, traffic and diagnosis. A restart then takes up to 4 s on one path
that loses 5%, and keep-alives are a third more. Whoever replays the Initials of 65 absent ends can keep a relay in a rush, which costs the same.

The longer keep-alive of a crowded thread, and the excuse for a full thread's peers, are still there. They are for keep-alives that fill a thread, where nobody is calling.
A standby console still asks four times a second through every relay, which is most of the load in the runs with takes.

A take of 1,500 from a dead centre lasted 1.5 to 1.7 s in three runs. In a fourth it lasted 4 s, and busy cranes were out for 2.5 s. That run had missed 8% of its video before the fault, so its cores were probably disturbed.
To count at a relay each end that ceases to hear its peer gained nothing in two more runs, and was left out.
