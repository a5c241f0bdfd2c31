# The swarm: what random scenarios found

The first part is the swarm of 0.1. [The stricter swarm](#the-stricter-swarm) follows it.

## The problem
The first protocol passed fifteen of the sixteen scenarios in `promises/` and `faults/` at its first try. They
all use the same three paths, and mostly one fault at a time, so that said little about the rest.
`hawser sim --swarm` draws everything else ([`docs/testing.md`](../../docs/testing.md)). A run costs about
14 ms of processor, so 100,000 take under two minutes on 20 free cores.

## What it found in the protocol
No run ever broke a safety promise. Every find is a stream that did not come back, or a late report, or a
false alarm. Each has a file in `crates/hawser-sim/tests/found/`.

| file | how often | cause | fix |
| --- | --- | --- | --- |
| `dropped-epoch-in-hello` | 1 in 40,000 | A refused sender dropped its unconfirmed epoch but kept a hello that named it. A slow path then confirmed that epoch at the receiver, which ignored the hello for ever. | A new hello whenever the epoch is dropped |
| `repairs-keep-a-queue` | 1 in 40,000 | A queue shortened the horizon, which quickened the timed repairs, which kept the queue full: 11% on time, long after the cause was gone. | A floor under their interval |
| `slow-return-from-congestion` | 2 in 40,000 | A throttled path's rate grew by a tenth each 100 ms, so it could take 4 s to return. | The growth doubles while there is no queue |
| `heartbeats-behind-repairs` | 1 in 40,000 | Heartbeats were not paced, so a thin path's own queue dropped them. | They wait for room, and go first |
| `overtaken-heartbeats` | 1 in 100,000 | When a quick path returned, its heartbeats made the slow path's older ones be ignored, though only those dated the losses in between. | Marks are kept in order, whenever they come |
| `slow-clocks-true-claim` | 1 in 100,000 | With both clocks 100 ppm slow, a true `min_delay` measured a few microseconds short, and was dropped with an alarm. | Claims are discounted by the drift limit |
| `full-queue-never-drains` | 1 in 100,000 | Backing off needed loss as well as a queue. A sender at its full rate kept a 50 ms queue that lost nothing. | Seven eighths of the rate at most, while there is a queue |
| `new-address-in-a-pool` | 1 in 100,000 | Not diagnosed: a second's gap after two address changes in a pool of three. | It passes since cc076f0, which changed how a pool chooses |
| `stranded-at-the-third-relay` | up to 9 in 30,000 | From cc076f0: while the receiver was dead the sender shunned two relays, and then would not leave the third, where the receiver never comes. | Out of touch, a sender goes to where the receiver is |
| `ends-pass-in-a-pool` | 1 in 100,000 | The receiver dropped a third relay just as the sender moved to it, on the relay's word that the receiver was there. | A relay that is left is still listened to for a second |
| `hopeless-last-path` | 1 in 100,000 | With every other path paused, a 59 ms one was filled with repairs that could never be in time, and its queue dropped the heartbeats. Our first guess, that they were waiting on the pacer, changed nothing here. | No data on a path whose least delay is past the deadline; a heartbeat waits one tick at most |
| `undated-losses` | 1 in 30,000, once the judge was tightened | With a deadline of 824 ms, the losses of a 200 ms outage could only be dated by what came after it. | With a long deadline, a heartbeat repeats an earlier mark |
| `heartbeat-catches-up` | 1 in 50,000 | On a thin path a heartbeat caught up with the long datagram before it at the second hop, whose queue was shorter than that. | It waits for both hops to be clear |
| `one-datagram-is-too-slow` | 2 in 50,000 | A path of 200 kbit/s was quick for heartbeats, and took 50 ms over each repair that it was given. | A full datagram's own time counts towards a path's being hopeless |
| `thinner-than-its-chatter` | 1 in 100,000 | On a path of 42 kbit/s, knocks, hellos and heartbeats together were over the rate, and its queue dropped the heartbeats. | Hop traffic and hellos get an eighth of the rate, and no heartbeat goes over it. Over IPv6 that was still 13 ms late, and sending the earlier mark two ticks sooner did not mend it: the relay's answers to the receiver's knocks were filling the far hop. They now get a sixteenth, and what mended it at last was holding the receiver's knocks to an eighth as well. A receiver's reports can still exceed a hop of under 100 kbit/s |
| `shedding-on-a-lossy-path` | 1 in 100,000 | With no data on the last path, five heartbeats in a row were lost. | They come four times as often while no path carries the stream |
| `trial-without-relapse` | 1 in 100,000 | A dead path's trial doubled each time that the other path flickered, so it was distrusted for 2 s when it came back. | Only a path that had mended can relapse |

`full-queue-never-drains` then failed again. Its fault shortens the path, so afterwards the true delay looked like a standing queue and
the rate grew only slowly. Growth now slows only while the delay is rising or datagrams are being lost.

## What it found in itself
Three times the check was wrong, and was changed.

- The judge took a path to work from the first instant. But a stream starts when its quickest path is up, and a
  path with a round trip of half a second has not been joined by then. A path now gets two round trips.
- It took a path to work whose far hop was full and had a queue shorter than one datagram (26 ms against 10).
  There a short datagram always catches up with a long one and is dropped, however the sender paces. The judge
  no longer counts on such a path. The relay had the same limit of its own, and now leaves room for a heartbeat.
- The generator demanded delivery of 64 KiB messages in 150 pieces at 2.6% loss under `copies`, which has no repairs.

A second developer then checked those changes, and one more, against the promises.

- **Joining: right, but too generous.** Without it 4 runs in 10,000 fail; in the one that we read, the path could not have been
  joined yet. But both ends join a relay at once, and the time had also been added to the half second after every fault. It is now
  two round trips of the longer hop, or the half second, whichever is more.
- **The full far hop: wrong, and undone.** The transport is told that hop's rate and fills it by itself, so it could leave a gap
  before a heartbeat. Promise 2 has no such exception. It hid two failures: seed 26005 (`undated-losses`), and the next
  file's with a thin far hop and seed 21, which failed at 0602e98 and passes by 34f9122.
- **Long messages under `copies`: right.** Nothing promises them. At the new limit 61% arrive whole and half are demanded, so it can
  hardly be stricter.
- **`heartbeats-behind-repairs`**, whose far hop was widened and seed changed so that it fails without its fix. It does, but only on
  3 seeds of 41, and not on its first; a test now plays all 41, with the far hop wide and thin.

## Planted bugs
Each was put into 6bd54cf by hand, and given the 400 runs that the tests play.

| bug | runs that failed | as |
| --- | --- | --- |
| No epoch check: every epoch has the same keys and tag | 45 | wrong bytes, missing and invented numbers, mixed epochs |
| No check after decoding, under a relay that spoils one recoded datagram in 50 | 10 | wrong bytes in 2, alarms in 8; with the check kept, an earlier trial gave alarms only |
| No check after decoding, alone | **0** | honest relays never give it anything to catch |
| No deadline check at hand-over, as after a pause | 57 | silently late |
| An expired unknown taken as zero | 1 | an honest relay is blamed; the check after decoding stops the wrong bytes |
| A lost tail is not reported | 5 | overdue losses |
| No allowance for drift | 117 | a false `valid_until`, false alarms |
| A full ingress socket's drops get no numbers | 10 | messages under the wrong numbers |

The lost tail and the ingress overflow went **uncaught** at first. Every run healed long before its traffic
stopped, so no tail was ever lost; and no run sent enough to fill a socket of 1 MiB. Now some runs cut every path
just before a long silence, and sockets come in three sizes. A demand for one delivery after healing was also too
weak a test of recovery, and nothing looked at alarms; hence `healed_on_time` and `blaming_alarms`.

That swarm had no lying relay.

## What it missed
Reading the receiver found a bug that no run had shown. Once a deadline held more than the decoder's 16,384 symbols, making room
threw away the oldest quarter, with all that had come and was waiting behind a hole. At 5,000 messages a second, 0.02% loss and no repairs,
14 of 100,000 were lost under a deadline of 1 s, and 20,347 under one of 5 s. Each was reported, so no promise was broken. Now such a hole is
given up first, and 14 are lost under either (`more-than-a-decoder-spans.toml`).

## Open in 0.1
Under the stricter judge, 29,999 of seeds 0 to 29,999 pass at 0602e98. In seed 26005, which is not diagnosed, the deadline is 824 ms
and the one path left has fades of 57 ms; a loss is reported 103 ms too late.

## Where 0.1 stood
At 0789c85, and again at 6f15fb0, all of seeds 0 to 99,999 pass. Those are the seeds whose failures were mended, so they flatter it. Of 50,000 fresh ones
at 6f15fb0, from 7,000,000 on, **one fails, and is still open**: `hawser sim --swarm 1 --seed 7000105`. After the receiver is paused for a second, with
pools of three on two paths of about 1 Mbit/s, some losses are reported 0.6 s after their deadline. It is not diagnosed, and is no breach of safety.

## Endurance
`scenarios/endurance/day.toml` in the simulator, at a898407: one crane for 24 hours in one epoch, with a cut and three relay faults
each minute. Of 173 million messages 0.0019% missed, with no breach, and the longest gap was 53 ms. The whole process, judge and
timeline included, went from 12.1 to 13.0 MB.

`scenarios/endurance/twenty-minutes.toml` on real processes, at 05e35f2, on ten cores at real-time priority: 50 cranes, 120 million messages and 52 restarts
of an end. It passed, with 0.0027% missed, no breach, no late hand-over, and every stream back within 257 ms. From the second minute to the last, the senders
went from 66 to 68 MiB, the relays from 30 to 31 and the receivers from 71 to 75, which they reached soon after half-way. The lab's own proxies and load did not level
off: 48 to 72 MiB, and 14 to 23.

# The stricter swarm

## The problem
A review of 0.1 found ways to stop a stream that a million runs had passed over. The swarm demanded the 500 ms resumption only when
no path had a fault, and only half on time after healing. It had one stream, no rival, no wrong MTU and no queue over 50 ms. A 3 s
outage after a restart scored 100%. [`docs/testing.md`](../../docs/testing.md) has the present draws and demands.

## "Whenever any path works"
| option | why not, or why |
| --- | --- |
| A fixed `resume_ms` for the scenarios that seem to allow it | This was 0.1. Each doubt removes the demand from a whole run |
| Time each restart, from when a path works | It misses blackouts, hand-overs and a sender that has stopped by itself |
| **Time every run of missed messages, on each path** (`stall_ms`) | One rule covers them all. A slow or lossy path raises the limit by what its handshakes need, and does not remove it |

The third was the right one: most failures of the rebuilt sender involved no restart at all.

## "No more misses than without the faults"
Only the last of these was built. The others were rejected by calculation.

| option | why not, or why |
| --- | --- |
| A Poisson bound on one pair of runs | Misses come in bursts, so it gives false alarms |
| An outlier test against 48 fault-free runs | A rare burst that none of them shows needs an allowance of 200 ms of traffic, which is 29% of the window |
| A sign test with new seeds | A bad state that needs one particular loss does not recur |
| **A sign test with new losses only after the last fault** (`recovers_fully`) | It keeps the bad state, assumes no distribution, and a false alarm has a chance of 2^-24 |

Its weakness is power. The harm must show in all 24 pairs, and in the 0.7 s that are compared.

## Each demand can fail
The protocol of 0.1 fails 413 of 20,000 runs: 365 by `stall_ms`, 18 by `lower_generation` and 2 by `recovers_fully`. Each bug below was
planted in 2cdfece, which passes the same 3,000 runs (`--swarm 3000 --seed 500000`).

| bug | runs that failed | mostly as |
| --- | --- | --- |
| An equal generation takes over without waiting for silence | 112 | `recovers_fully` 67, `stall_ms` 15, `needless_handover` 11 |
| A receiver forgets the highest generation when its sender is silent | 4 | `lower_generation` |
| A takeover waits for 600 ms | 124 | `stall_ms` 109, `resume_ms` 15 |
| The limit on repairs never rises after congestion | 1 | `recovers_fully` |
| A relay has room for one stream | 132 | streams that never came up 98, `heal_ms` 17 |
| A decoded symbol is not checked before it is used | 29 | `blaming_alarms` |

## Where the swarm or the checker was wrong
- **Forgeries filled a queue.** On a path with no relay, they entered the second hop's queue, which the format forbids. The first
  fix let them skip its delay too, so a replay beat `min_delay` and raised a true alarm.
- **A hand-over was given only a restart's time.** The displaced host falls silent only after its rival has joined the hop, so those
  steps add up. No promise sets this time. On the port's fibre the limit is still 500 ms.
- **A lost hop session had to be noticed at once.** That takes the datagrams in flight and 45 ms. It matters above a hop round trip of 70 ms.
- **A paused receiver's last reports** counted as mixed epochs, if the sender had restarted before a rival appeared.

## Where we excused too much
A second reading checked each excuse above, and two more that we had added.

- **The hand-over's allowance** applied to every stall in a run with any rival. Only a hand-over to a receiver needs it, and only that has it now.
- **`resume_ms` was not demanded in runs with rivals.** No run needed that excuse, and it is gone.
- **The 45 ms** is our own timer, not physics. With it, a restart over one direct path with a round trip of 100 ms passes although it takes 565 ms.
  So the 500 ms holds only up to a round trip of about 80 ms.
- **A bottleneck below the configured rate** made 3 runs in 20,000 report losses late, and we redrew it as a `degrade`, which excuses the path. That hid a bug.
  The controller took a deep queue for a longer route, and filled the queue again every second ([congestion control](../decisions/congestion-control.md)).
  That is fixed, but the first queue remains: a sender learns of it a round trip after it has filled it. If that is the only path, losses are reported
  late once, for 0.06 s at 80% of the stream's rate and for 0.8 s at 20%. **The swarm does not demand timely loss reports on such a path.**

## What it found in the rebuilt sender
At 2cdfece, 13 of 30,000 fresh runs fail (`--swarm 30000 --seed 600000`, 16 ms of processor each). Earlier, 120,000 runs of
that sender showed these causes. None gave wrong data.

| runs | cause |
| --- | --- |
| about 30 | The controller falls to its least rate after a delay step or a stall, and needs 0.5 to 2 s to return |
| 6 | A client repeats a restarted server's cookie for 250 ms |
| 3 | The loss estimate remembers a fault for seconds |
| 3 | A thin last path does not get its heartbeats through in time |
| 2 | A sender gives up an epoch that the receiver has begun, and then waits for its own takeover |
| 1 | A sender stays at a relay that the receiver has left, and the stream stops |

## Causes and fixes
Each cause has a shrunk scenario in `crates/hawser-sim/tests/found/`. Most are one mistake in different places: an estimate
that was measured during a fault, and outlived it.

| file | cause | fix |
| --- | --- | --- |
| `heartbeats-take-the-whole-rate` | The rate fell below that of the control packets, so no data went out to raise it | A least rate of 600 kbit/s, as QUIC has a least window |
| `control-packets-leave-a-debt` | Control packets ran ahead of a low rate. Data waited for that debt after the rate had risen | The debt is at most 50 ms |
| `delay-step-taken-for-congestion` | A rate that was measured on a longer route stayed | The controller starts again when the base delay falls |
| `repair-limit-below-the-sources` | The repair limit stayed below what the sources alone delivered | It rises to what was delivered for half a second |
| `outage-counted-as-path-loss` | A cut counted as a long fade, which changed the shape of the repairs | A gap longer than the deadline is left out |
| `outage-counted-as-hop-loss`, `short-cut-counted-as-hop-loss`, `hop-loss-outlives-the-fault` | The relay recoded for loss that had ended. The sender saw that and stopped its own repairs, but the loss was on the first hop | A hop leaves silences out, and reports at most 16 times its recent loss |
| `late-path-overdraws-the-budget` | A path that had been late got a whole copy, whatever the budget | Only if its capacity is all that keeps it from one |
| `late-path-gets-no-repairs`, `one-stall-limits-the-repairs` | One stall limited a path's repairs for 10 s, at first to none | An unproven loss rate counts, and a sole path is forgiven one stall |
| `path-order-outlives-the-fault`, `thin-path-goes-first` | Of two paths with the same delay, history chose the first | The configured order, by a full packet's delay |
| `pause-inflates-the-rtt` | The reports that waited during a pause filled the RTT filter | They give one sample |
| `pause-taken-for-idle-time` | An idle end's hop timers skipped a pause of 60 s | They skip one keep-alive at most |
| `only-data-is-dropped` | A relay dropped a slow stream's data, and the control packets hid it in the loss rate | Six data packets lost in a row fail the path |
| `cookie-of-a-dead-relay` | A restarted relay ignored the old cookie for 250 ms | After 40 ms the client also asks for a new one |
| `mtu-probes-starve-the-hop` | Probes used the budget that a new hop session needed | They have their own |
| `absent-receiver-still-heard` | The sender stayed at a relay that the receiver had left. The receiver had opened a session there after it no longer wanted one | A sender with no working path moves, and no such session is opened |
| `migration-to-a-displaced-receiver` | A move from a working relay broke the path, and was undone after a second | A relay is on probation for 500 ms |
| `second-offer-ends-the-first` | The initiator gave up a session that the responder had just begun | An initiation that names an offered session is ignored |
| `rival-takes-every-answer` | A refused rival used up the rate limit for answers | Refusals have their own limit |
| `lower-generation-takes-the-hop-back` | One lost hop report let a lower generation in | It must wait for 450 ms of silence |
| `slow-path-delays-a-restart` | An idle end waited for its slowest path before the silence began to count | That answer only has to come before the link counts as down |
| `awake-end-does-not-call` | A relay woke only idle ends. One that was awake but not busy never called its dead, idle peer | It wakes both if either is idle |

**Wrong guesses.** Each of these was built, measured and taken out.

- *Fewer reports on a thin path*, to make its control packets short. It mended none of three scenarios. Packets of different sizes
  catch up with each other in a short queue. The cause in one was that the repeated marks were too young.
- *Forgiving every path its first stall.* `cut-starlink` missed 0.063% in place of 0.051%, and `cut-5g-n78` failed.
- *Keeping four dense repairs for each loss at the sender.* It cost 2.96 bytes in place of 2.84 with the fibre cut. If the relay was
  asked for as many fewer, `relay-pool` missed a fifth more.
- *Raising the repair limit after three intervals.* A draining queue then raised it, and `beside-tcp` starved TCP on 3 runs of 11.
- *Counting an outage as lost data packets* kept a healed path down for 500 ms, in 4 runs of 10,000.

**Five failures went away by a change of the link model, not of the protocol** (`slow-queue-and-a-*`). The model gave each datagram
the rate of its arrival, so 59 kB that were queued at 0.35 Mbit/s blocked a hop for 1.4 s after it was back at 5.4. Now they leave at the
present rate, and the checker allows 90 ms for that in place of 1,394. A second reading checked this. But the five had failed even with
the old allowance, and **the cause of that extra delay is open**. We think that it is the sender's own queue: with no reports it keeps
sending, as it must when only the feedback is cut. A hop that is really blocked for seconds, such as a stalled radio with a deep buffer,
would then drain late. We have not traced that.

## Still open in the stricter swarm
With all those fixes, **10 of 180,000 fresh runs fail** (`--swarm 180000 --seed 2340000`). None gave wrong data. The goal of a million
runs with no failure is not met. Seeds after a semicolon are from earlier batches.

| seeds | failure | what we know |
| --- | --- | --- |
| 2346594, 2420469, 2485216, 2494884; 2337901, 2338726 | A loss is reported up to 40 ms too late | The last path has 27 to 660 kbit/s. Its short queue drops packets, and the hop's own packets are not paced |
| 2346703; 2208308 | A stall of 530 to 710 ms | A rival of the same generation takes over and is killed before it delivers. The checker counts the two takeovers as one stall, which may be its mistake |
| 2398465, 2474785; 2178244, 2066552 | More misses after healing | The first two are not diagnosed. In the third, a hop's queue drops count as its loss, and the relay recodes for them. In the last, we think that a budget's debt from the outage is still being repaid |
| 2373373, 2450443, 2517817 | Stalls and late reports of up to 1 s | Not diagnosed |

A million runs were then started at 85286a3, from seed 50,000,000. **68 of the 880,000 that finished failed, and none gave wrong data.** The other
120,000 were stopped before they had reported. Seeds below 51,000,000 now count as used.

| runs | failure | first seeds |
| --- | --- | --- |
| 32 | A stall of over 500 ms | 50011649, 50055251, 50073681, 50075604, 50163602, 50165671, 50215486, 50250907 |
| 19 | More misses after healing than without the faults | 50053426, 50063522, 50078378, 50145749, 50171301, 50218616, 50321378, 50322723 |
| 14 | A loss was reported late | 50058985, 50071507, 50120190, 50272523, 50273179, 50396795, 50505915, 50527780 |
| 2 | Too few on time after healing | 50751482, 50838429 |
| 1 | A blackout was not reported as such | 50831484 |

Only the last is diagnosed, and it is fixed. Link down was decided for the whole connection, by its longest deadline. A delay of 1.08 s was just short enough for a
stream with a deadline of 1 s, so a stream with 60 ms was told that the link was up. Each stream now uses its own deadline.

## One simulator
The adversity tests had their own engine, link model and checker, of 1,107 lines. They now move a `World` on step by step, with the same
workloads, limits and seeds, though the random draws differ. Twelve bugs were planted in the protocol, and both versions caught all twelve.
The shared checker gained the old one's checks of the sender's numbers and epochs.

The fuzz targets keep their own check of 30 lines. Most have a hostile sender, so there is no true record to check against.

## Several streams on one connection
Each stream has a checker of its own, so a message that reaches the wrong stream shows as wrong bytes. The checker of a stream that goes
back swaps the two ends, and needs no other change.

A third of the swarm's runs have `also` streams. Their number is drawn before the rest, because fewer scenarios with many streams are
viable, and drawing again would make them rare. A path counts as fit only if it is ample for all streams of one direction together, at
the shortest of their deadlines. The streams share the messages that one stream would send. A run still costs a fifth more: 26 ms
against 22 ms on a busy machine, over 3,000 seeds.

The first 72,000 runs had no breach, and 8 failed. Four of those needed an `also` stream to fail.

The swarm never overloads the path that it counts on, so it missed the worst fault. The test of even shares found it: three floods
beside one modest stream of the same priority got 0.3 Mbit/s each, of 45. The sender admitted a message by what the other streams had
queued at that instant. The modest stream had nothing queued, but took its turns during the wait, so every source left about 3 ms late.
With late sources dropped while others wait, each flood gets 13 Mbit/s.

The new tests were tried against planted bugs: no priority in the queue, an idle peer taken for dead, and frames that never ride with
data. Each failed the tests that were written for it.

# Unlike streams

## The problem
The swarm passed a million runs at e54722b, in which an upload could lock a crane's commands out for good. Its streams were alike, and none filled
a path. Nothing compared a stream with what it would get alone.

Three runs in ten now have commands of high priority beside a bulk stream, a log with a deadline of up to a minute, or long silences. Whether a seed
is one of them is drawn apart, so the other seeds keep their scenarios. The tests play 600 seeds in place of 400, to keep as many of those.

## "It keeps its 99.9% whenever it would alone"
| option | why not, or why |
| --- | --- |
| Demand 99.9% wherever the paths seem good enough | The swarm would need a model of what the code can repair, and each doubt would remove the demand |
| One run with the other streams, and one without | A run has a few hundred commands, so one burst decides it |
| The sign test of `recovers_fully`, worse in 24 pairs of 24 | A stream that misses 0.3% misses nothing in most short runs |
| **A sequential sign test, in which a tie counts for neither side** (`as_if_alone`) | It found 99.84% against 99.98%. A run that keeps its share costs nothing more |

Only the last was built. The checker also became stricter: a path now counts as fast enough for a stream if it has room for the streams of that
priority and above. Before, it needed room for all, so a bulk stream would have excused every stall.

The demand was wrong once. With `target_miss = 0.014`, seed 815 had 99.55% on time, and 99.98% alone, where its loss estimate is more cautious. The operator
had asked for 98.6%. Such a run is now held to what its `target_miss` leaves.

## It catches the bugs of e54722b
With the protocol of e54722b, 16 of seeds 0 to 999 fail the new demand. The old swarm passes all 1,000. One of the 16 is that seed 815. Of the others, 13
have a bulk stream, and the commands mostly get 75 to 95% on time. The other two have a log, beside which a stream gets almost nothing. After the fixes of d61cd67 and 0c247eb,
none of these seeds fails. Given the key, the two reported files with an upload fail at e54722b too: 51% and 90% on time, against 100% alone.

**What it does not catch.** The demand compares a stream with itself, so it cannot see a bug that strikes a stream alone, such as the collapse after a
jittery silence. And the path that the swarm counts on never carries less than its configured rate outside a fault. There the sender fills a queue at the
start, before any report: `bulk-locks-out-commands` loses 2% of its commands in that way if its first seconds count.

## Two faults of the swarm itself
- **A false clock claim** (seed 91877333). The claim was sized for a first estimate of the run's length. A deep queue then made the run 31 s long, in which 100 ppm is 3.1 ms,
  against a claim of 2.3. The claim is now sized last.
- **Shrinking had no bound.** Each step can cost 48 runs. No step now begins after a minute.

A run is also listed under each of its reasons now. Before, a late report on the main stream could hide a breach on another.

## A limit that was halved
75cde8c moved a failing case to `found/draining-queue-taken-for-a-route.toml`, and lowered its `on_time` from 0.1 to 0.05, without saying so. A second reading, which did not
write that commit, has checked it. **The old limit was impossible, and the new one is sound.**

- The link carries 2 Mbit/s, and the stream offers 2,000 messages of 1,200 bytes a second. A message takes 1,289 bytes on the wire. So at most 194 a second fit, which is 9.7%, with no control
  packet and no queue. To reach 10%, the protocol could add only 26 bytes to a message, and it adds 61.
- A sender that is told the true rate gets 8.8%. This one is told 40 Mbit/s, and loses the first two seconds to its queue.
- The file still tells the bug from its fix. On seeds 1 to 5, the commit before gets 0.5 to 3.2%, and 75cde8c gets 6.85 to 6.96%.
- The new limit is 73% of what is reached. The limit that stayed in `deep-queue-taken-for-a-route.toml`, where the link has 4 Mbit/s, is 67% of it.

The same commit gave that second file a fault that changes nothing, and so excuses its late loss reports. That is not sound. It is one of the two excuses in
`crates/hawser-sim/tests/known-failures.txt`, each with a file that fails without it.

## 200,000 runs with unlike streams
At c12671f, with wire version 3, seeds 200,000,000 to 200,199,999: **no safety breach and no panic, but 49 runs fail the new demand, where the aim was none.** 86 runs fail in all. A run
can have several reasons. The runs cost about 10 core-hours.

| runs | failure | first seeds |
| --- | --- | --- |
| 49 | The other streams cost one of high priority its share | see below |
| 22 | More misses after healing | 200001999, 200010750, 200012120, 200021079 |
| 14 | A stall | 200019235, 200024985, 200025590, 200037528 |
| 5 | Nothing delivered soon enough after healing | 200028573, 200049270, 200136725, 200167882, 200190760 |
| 4 | Under half on time after healing | 200024985, 200037528, 200167882, 200190760 |
| 1 | A loss reported late | 200144352 |

Three of those five have a bulk stream under `copies`, which has no congestion controller, so a queue that a fault has left never drains. The seeds of earlier swarms that are now
drawn with unlike streams, 3 in 10, give their old scenarios only at e54722b.

The 49 were sorted by what their shrunk files keep. We read about fifteen of them.

| runs | what is left after shrinking | what we know | seeds |
| --- | --- | --- | --- |
| 19 | A bulk stream, and a direct path with a hop that duplicates packets | The duplicates enter the other hop's queue, so the path carries less than its configured rate. The bulk stream fills that queue before a report can say so, and the commands wait in it or are dropped. The commands get 68 to 99.9% | 200138650, 200027380, 200064946, 200091741 |
| 9 | `copies`, with no such hop | In an earlier run of this kind, the other streams filled a slower path whose copies the commands needed | 200001950, 200169000, 200170944, 200195161 |
| 10 | A bulk stream, and a deadline under 35 ms | The commands get 99.2 to 99.7%. In an earlier run of this kind, their repeats had a window of 4 ms, and the bulk stream's late repairs took a thin path from them | 200022551, 200069161, 200137683, 200198711 |
| 11 | Something else, or not shrunk | Not diagnosed. The worst has no bulk stream, and gets 95% | 200067307, 200091974, 200104292, 200183411 |

The first row is the missing slow start again. One could argue that the swarm is unfair there, since it means to tell the transport the truth about rates. We left the draw as it is, because
a real link can do the same. The fix that we would try: a stream that shares a path with a more urgent one starts below the configured rate, and probes upwards.
`found/upload-overfills-a-direct-path.toml` is among the known failures.

Smaller swarms before that one found three causes, which are fixed.

| cause | fix |
| --- | --- |
| A shallow queue that a bulk stream kept full was never taken for congestion, if every deadline was long | In 72b6548 |
| Under `lean` or a `target_miss`, a thin stream of high priority had no repeats, and the forecast of its misses is too hopeful with three symbols in a window | It is repeated under those too (72b6548) |
| A `budget` counts headers, so it left short commands no redundancy. This was 6 failures of 8 in 12,000 runs | They are repeated whatever the budget (c12671f, `found/budget-leaves-commands-bare.toml`) |

In the last case the commands did well alone only by accident. Their path became suspect every few packets, and each time they were sent again, far over the budget.
**A wrong fix** was to stop that while a stream is over its budget. It met the demand, by making the commands miss 1.6% alone too. We did not keep it. That a thin stream with fast reports
raises so many false alarms is not diagnosed.

# Clearing the swarm
At 9acc6c6, 65 of 125,000 runs failed (from seed 200,000,000): 39 the new demand, 19 with more misses after healing, and 8 by a stall or slow healing.
[Urgency](../decisions/urgency.md#lower-effort-and-one-more-repeat) has the rules for the first kind. The others are below. Each file is in `tests/found/`, and fails at 9acc6c6.

| file | cause | fix |
| --- | --- | --- |
| `refused-rival-locks-out-another` | A refused rival called every 60 ms, took its trunk for silent, and opened a new one each time. A higher generation's cookie was then always too old, so **the hand-over never happened** | A refusal shows that the trunk works |
| `migration-to-a-rival` | A relay says that the responder is present also if that is a refused rival. The sender left a working relay for it, and waited 310 ms | After such a move, one overdue report is enough to go back |
| `relays-blamed-for-a-long-path` | The sender blamed each relay in turn for a delay that `min_delay` had announced | Such a path's relay is blamed only when reports stop |
| `restart-at-the-third-relay` | A restarted receiver comes to the first two relays. The third said for 500 ms that it was still present | The initiator leaves a distant relay for the one that brought the Response |
| `idle-caller-misses-a-restart` | An idle end opened a new trunk to a restarted listener, and slept on with the old session | A listener wakes a client that gets a new attachment |
| `relay-repairs-a-clean-hop` | The sender left all its dense repairs to the relay, although the first hop lost packets | It keeps half, unless the relay says that the first hop is clean |
| `held-packet-says-idle` | A packet that had been held for a second said that the sender was idle, so the link counted as up during a blackout | A packet that is too old to be of use excuses no silence |
| `burst-overflows-a-short-queue` | The pacer's burst had just been raised to 4 ms. A queue of 3 ms then dropped the end of every long message, with no fault | The burst is halved on a fast path, and on one that keeps losing packets with its whole bursts. Counting only reports that had lost the *whole* end left 17 such failures in 200,000 runs |
| `longer-route-limits-the-repairs` | A route that became 6 ms longer counted as congestion, and the limits stayed after the base delay had followed | The controller starts again if that delay is the same for all packets |

## Limits that outlive a fault
Most failures to heal had one cause. A fault of a tenth of a second lowered the capacity or the repair limit, and those regrow over seconds. They must be slow, because
[each overshoot costs more than the repairs save](../decisions/worse-than-copies.md). So the sender needs to learn that the link is fast again without overshooting.

Packets that leave back to back tell it that. If they arrive at twice the rate that the path delivered at its last queue, and eight intervals have had no queue, the controller starts again
(`path/trains.rs`; `found/held-path-stays-slow` and `short-fault-limits-the-repairs`). It sends no extra packet. Of 54 seeds that had healed badly or stalled, 12 still failed.

- **A path with over 1 ms of jitter never gives that proof, so a real radio still heals slowly.** We first allowed 3 ms. That changed none of the 11 recordings, but in a shared cell a train is fast
  while the other cranes are silent, and `video-fits-overload` missed 0.24% in place of 0.12. With 1.5 ms it still did.
- A token bucket passes a short train at any speed, so it gives a false proof. That costs one overshoot, and a queue at the same rate is then never dismissed again. The link model has no token bucket, so this has only a unit test.
- Rejected without building: trying the old rate once after every congestion. A link that has really shrunk would pay an overshoot each time.

## The last causes
Each batch had fresh seeds, and was stopped after a set time, so its size is counted to the nearest thousand on each machine. A few very long runs were still unfinished then. None had a safety breach.

| code | first seed | runs | the new demand | all failures |
| --- | --- | --- | --- | --- |
| fa15c53's rules, and a first form of the bounded burst | 400,000,000 | not counted; under 200,000 | 6 | 45, of which 27 were that form's own bug |
| about 6c1d03a | 401,000,000 | 155,000 | 3 | 23 |
| about 0c9b741 | 402,000,000 | 395,000 | 8 | 57 |

[Urgency](../decisions/urgency.md#bursts-and-the-last-failures-of-the-swarm) has the rules with which all those seeds pass the new demand. We did not trace each. These others are fixed too:

| file | cause | fix |
| --- | --- | --- |
| `relay-leads-to-a-refused-receiver` | The sender heard its receiver through one relay, and sent through another, where a rival was. It took 2 s to blame two relays in turn | A relay that brings a refused Response becomes the last choice at once |
| `silent-stream-keeps-a-path-lossy` | A path's short-term loss was forgotten only once it was down for every deadline. With only control packets, it took 1.4 s to fade | It is also forgotten if the path is down for some deadline and carries no data |
| `path-with-no-slack-is-left` | Low priority left the only working path to a stream for which that path was late | It leaves only a path that has slack |

### The count after those fixes
**The bar is not met: no run has a safety breach or a panic, but 6 of 200,000 fail the new demand.**

| commit | seeds | the new demand | late reports | more misses after healing | stalls and slow healing | all |
| --- | --- | --- | --- | --- | --- | --- |
| 85f1639 | 200,000 from 404,000,000. One of ten machines was stopped before its last runs had ended | 4 | 12 | 10 | 12 | 38 |
| 3ef2b06 | 200,000 from 405,000,000, all finished | 6 | 7 | 10 | 12 | 35 |

The fixes after the batch of 395,000 made its 8 seeds pass, but **did not lower the rate on fresh seeds**: it was 2 in 100,000, and is 2.5. So there are many rare causes.

| runs | what they have | seeds |
| --- | --- | --- |
| 7 | A `target_miss`, which switches off the repeats on a path that no other covers. They get 99.1 to 99.9% | 404139386, 404171852, 404178465, 404199095, 405051801, 405106242, 405121386 |
| 1 | A busy urgent stream whose path stays congested, with a third lost. It gets 83%. Not diagnosed | 405040669 |
| 2 | An upload. Not diagnosed. They get 99.4 and 99.7% | 405112793, 405195795 |

**Built, and not in the code:** the same repeats with a `target_miss` too, which is one condition less in `repeat_where_cheap`. Six of those seven seeds then meet the demand, and no other seed of the second batch fails it.
But two runs that had no stall then have one (404199095, 405129270). In the first, it is the stream of low priority that stalls. The change has not been through the tests.

### What is left
About one run in 6,000 still fails in another way. The 49 of the batch of 395,000 were sorted by their shrunk files. We traced about ten.

| runs | failure | what we know | seeds |
| --- | --- | --- | --- |
| 17 | A loss is reported late | In the batch before, 8 of 11 had the same cause. The good path fails, and the other is a radio with a third to an eighth of its configured rate. Our own data waits there in front of the marks. At about 0.12 Mbit/s the control packets alone fill it | 401358191, 401450575, 401311797 |
| 17 | A stall | About half have a rival, often with a second restart. Three are fixed above. In one, the capacity regrows too slowly after a fault | 402365081, 402766112, 402615976 |
| 15 | More misses after healing | In the one that we traced, the repair limit regrows by 3% a second. Small packets make no trains that could end it | 402210009, 402605976 |

**Tried for the late reports, and removed** (d78746c). A path beside a quicker one started with a window of a ninth of its rate, and the window could fall below the least rate. That halved the
first queue, but mended only 3 of 11 seeds and broke one. The others fill the queue at the failover itself, where a small window would cost every real cut its messages.

## The seeds from 1,500,000,000, traced
674e06e6 failed 29 of these 44,000. They were played again at ceaafcab, but only the first 2,500 or so in full. Of the rest, the costliest and those with no fault were left out, which is a fifth.
So were the second runs that compare with no faults, or with a stream alone. That found 11, with three of the five stalls and three of the five late reports. **The others, and the false alarm, were not found again.**

| seeds | failure | cause |
| --- | --- | --- |
| 1500009371, 1500039799 | a stall | [S21](../bugs/fixed/S21-predicted-queue-hides-a-new-receiver.md), fixed |
| 1500013937 | a slow resumption | [S22](../bugs/fixed/S22-burst-while-a-restart-is-refused.md), fixed |
| 1500021174 | a stall | [S23](../bugs/fixed/S23-burst-after-a-long-outage.md), open |
| 1500037383 | half missed after healing | [S24](../bugs/fixed/S24-gap-repairs-of-mixed-sizes.md), fixed |
| 1500016748, 1500021805 | late reports | The rest of S9: the last path is a radio of about 0.1 Mbit/s, and a little data beside the control packets fills it |
| 1500033144 | late reports | The rest of S8: the last path falls at once to a quarter of what is sent on it |
| 1500003005 | 95% missed after healing | The rest of S7: no `rate`, a queue of 3 ms, and messages in three pieces. The trains are too light and disagree, so no limit is set |
| 1500001298, 1500002043 | four or five more misses after healing | Not traced |

## The last run

At 068133d9, 9 of 26,000 seeds from 3,100,000,000 fail. None breaks safety, and none was traced. All but 3100009149 fail at ceaafcab too.

| failure | seeds |
| --- | --- |
| a stall of over 500 ms | 3100000154 (2.4 s), 3100005364, 3100009149, 3100010967, 3100025568 |
| a late report | 3100011772 |
| a false alarm | 3100014398, 3100014639 |
| commands lose their share to other streams | 3100003672 |

## The seeds from 9,400,000,000

At a2035389, 48 of 30,000 fail. None breaks safety. Only a seed's last digits are given. Most were sorted by changing one thing in the shrunk file, which shows a condition of the failure, and not its mechanism.

**28 report a loss late** ([Z7](../bugs/open/Z7-starved-ends-give-numbers-seconds-late.md)). Every shrunk file keeps a thread that takes 20 to 60 µs for a packet. Without the threads' costs, each passes, both shrunk and as drawn.
c538f867 reports late on all as drawn but 21443, and on the shrunk file of that one. For it, the key `interrupts` was left out, which it does not know. Which of Z7's causes each has was not traced, and its file names none at a sender.

| the slow thread | seeds |
| --- | --- |
| the receiver's | 3140, 7590, 12148, 16483, 18070, 18182, 19067, 20302, 20427, 22236, 25649 |
| the sender's | 6660, 7615, 18388, 20289, 20364, 21278, 21443, 22730, 25648, 26089 |
| a relay's | 4326, 17328, 18100, 20719 |
| several | 8583, 15453, 26861, 28177 |

**The other 20.** Two figures are the failures among eight seeds of the shrunk file, at a2035389 and at c538f867. A change mends it if all eight pass.

| seed | failure | fails | evidence | bug |
| --- | --- | --- | --- | --- |
| 27667 | a stall of 1.9 s | 8, 8 | Messages of 64 KB, no `rate`, no fault, and a queue of 10 ms overflows. The rate or a queue of 50 ms mends it | S7 |
| 8030 | a stall of 1.7 s | 5, 5 | The same, with faults and a queue of 3 ms | S7 |
| 28771 | misses after healing | 4, 6 | An upload with no `rate` overflows a queue of 10 ms. The same two changes mend it | S7, by likeness |
| 15244 | misses after healing | 1, 0 | No `rate`, and a queue of 10 ms overflows. But every change mends its one failure | S7, by likeness |
| 671 | misses after healing | 7, 7 | Only the removal of its `budget` mends it | S11 or K13, by likeness |
| 14366 | misses after healing | 6, 6 | The way back is 16 ms shorter for 0.15 s, which raises the clock's bound. The trace shows a correction by 16.5 ms, 0.8 s after its return. Synchronised clocks mend it | a documented cost of the check |
| 19691 | an urgent stream has 96.6% | 4, 0 | Both directions are held. Synchronised clocks mend it, and its own seed passes at 66cbb732, which fixed VJ3 | VJ3, by likeness |
| 27458 | low priority stalls for 583 ms | 8, **0** | The rate mends it. After a hold, both versions leave that stream a target rate of under 300 bit/s. Its longest gap is 1,020 ms in one and 1,038 in the other | untraced |
| 6624 | the same for 507 ms | 6, **0** | The rate, or no `budget`, mends it | untraced |
| 25812 | the same for 501 ms | 3, **0** | The rate, or a queue of 50 ms, mends it | untraced |
| 6486 | commands have 99.5% | 2, 2 | Synchronised clocks mend it, but the trace shows no suspected pause | untraced |
| 29357 | commands have 99.85% | 1, 0 | An upload and queues of 3 ms, as in S10. Most changes mend its one failure | untraced |
| 15655 | commands have 99.3% | 7, 7 | A deeper queue and synchronised clocks change nothing | untraced |
| 26139 | misses after healing | 2, 2 | No change mends it | untraced |
| 13102, 27590 | stalls of 876 and 769 ms | 4, 5; 3, 3 | An upload far above the only path's rate. No change mends them | untraced |
| 2315, 3310, 5894 | an urgent stream has 98 to 99.1% | both, on the own seed | Not varied | untraced |
