# An independent check of the promises

The lab's judge was written beside the protocol, and could share its blind spots. So [a second checker](../decisions/one-rig.md)
was written from the brief, the design and `docs/` alone, without reading the protocol, the judge or this journal. It
links none of Hawser's crates, and knows only the program's files, frames and JSON lines.

## What is promised

The last column is the line of the checker's output. Those in italics are rates and times, which fail a run only under `--strict`.

| | promise | source | checked as |
| --- | --- | --- | --- |
| 1 | A message has exactly the bytes and length that were sent | brief; design 1; README | Bytes |
| 2 | Messages come in order, and never twice | brief; README | Numbers |
| 3 | Messages and losses cover every number once, the last before a silence included | design 2; configuration | Numbers |
| 4 | What overflows the ingress socket is lost by number, in its place | design; runtime | Numbers |
| 5 | None is silently late: a hand-over after the deadline is reported by number | brief; design 3; clocks | Deadline |
| 6 | Until `valid_until`, a message is within its deadline | design 3; configuration | Deadline |
| 7 | While a path works, a loss is reported within 100 ms of its deadline | design 2 | *100 ms* |
| 8 | A blackout is reported as such, and numbered when it ends | design 2; configuration | Blackout, Epochs, *1000 ms* (our own limit) |
| 9 | 99.9% are on time with any path cut, either way, for each stream, from the instant of the cut | brief; design 4 | *99.9%* |
| 10 | A relay's crash, pause or restart is no worse than a cut, and never gives wrong data | brief; design 5 | Bytes, *99.9%* |
| 11 | After a restart the stream resumes by itself, within 500 ms, or 2 s for a centre | brief; design 6 | Progress, *500 ms*, *2000 ms* |
| 12 | Both ends see the new epoch, and the survivor reports where the old one ended | design 6; configuration | Epochs |
| 13 | Epochs never mix, and nothing of an old one follows | brief; design 6 | Epochs |
| 14 | A send without an epoch fails visibly | design 6; configuration | Refusals |
| 15 | A second sender is refused while the first is heard; a higher generation takes over, and keeps the crane | design; operations | Generations, *500 ms* |
| 16 | SIGTERM ends an epoch cleanly, at its last number | operations | Epochs, Numbers |
| 17 | No datagram is over its MTU, and longer messages come whole or are lost | design; configuration | Wire, Bytes (up to 9,000 bytes) |
| 18 | Relays and paths cannot read a message; a replayed or damaged datagram changes nothing | README; security | Wire, and all the rest |
| 19 | Streams share nothing, so one's failure does not hurt another | design; runtime | *99.9%* for bystanders |
| 20 | A lying relay never causes wrong data, and is shut out within a second | design 5; security | not checked |
| 21 | Promise 5 holds between different clocks, under drift and steps; false claims raise alarms | clocks | only that true claims raise none |
| 22 | Outsiders cannot inject, amplify, end an epoch or make memory grow; a pass is good for one stream | security | not checked, beyond 18 |
| 23 | Streams leave a dead, full or draining relay for another of the pool; reloads and rotations keep the epoch | operations | not checked |
| 24 | The library, in Rust, tokio and C, keeps the same promises | library | not checked |
| 25 | Traffic is in proportion to the paths' rates and never above them; relays recode | brief; design; protocol | only the rate, forwards: *102%* |
| 26 | 4,000 cranes, 8 million packets a second, 500,000 for each relay | brief | not checked |
| 27 | An application that stops reading sees a gap only where its own socket overflowed, and hurts no other stream | configuration; runtime | Numbers, Progress, *99.9%* beside it |

Those not checked need the wire format, several clocks, a link to the library or many machines, or there was no time
(23 and most of 25). Only Hawser's own tests speak for them.

## Method

Each stream goes from a client through a real sending gateway, three real relays and a real receiving gateway to a client,
with a proxy on each of its six hops. The paths are the brief's, with both radios losing 5% in runs of 20 datagrams each way.
One datagram in 500 is replayed up to 3 s later, half of those with a bit flipped. Up to eight streams share a pair of
processes, and every other pair has one plain gateway, whose messages are numbered from its JSON lines.

A send is recorded with the clock before and after the call, and an arrival with the kernel's timestamp. Each message names
the send that it is, so the checker also demands that its number and its place among the sends differ by a constant within an epoch.
That is what shows a loss to be numbered *in its place*.

The script is a shuffled deck of 27 faults: each path cut, and the fibre each way alone; two paths cut; a blackout of up to 10 s;
relays killed and paused; a sender cut off; a lost tail and then silence; each end paused in mid-burst, and stopped again and
again for about a deadline; an ingress overflow, with an epoch and without; each end, both, and all senders restarted; a second
sender; a higher generation; and two storms of twelve overlapping faults. A run ends on a crane that stops reading, an overflow that nothing
follows, and SIGTERM.

It excuses two things. A late hand-over needs no report if the receiver was killed, or the crane stopped reading, before anything more
was said. And if a client's own socket overflowed by accident, gaps in that stream are let pass and `--strict` fails; that happened in no run below.

The tests doctor a real record in 28 ways, from a shortened message to a take-over by a lower generation, and each is caught.

## The check repeated on the final code

A separate review, made apart from both the program and the checker, repeated it with 100 cranes, each at 2,000 messages a second, on 32
cores: `--cranes 100 --seconds 200 --seed S --strict`. The seeds were fixed beforehand. **Both runs of the final code pass, with no
breach and every rate and time met.** *Held* is as in the next table.

| commit | seed | delivered | held | path cut | relay down | worst stream | bystanders | loss report | restart | centre | hand-over | `--strict` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6f15fb0, final | 7301 | 38.7 million | 0.16% | 99.995% | 99.993% | 99.970% | 100% | 20 ms | 218 ms | 134 ms | 76 ms | passes |
| 6f15fb0, final | 7302 | 36.3 million | 0.44% | 99.992% | 99.995% | 99.973% | 100% | 12 ms | 235 ms | 133 ms | 78 ms | passes |
| c6b1f63, on a full machine | 7301 | 27.4 million | 37% | 69% | 84% | 70% | 64% | 1,994 ms | 341 ms | 138 ms | 3.2 s | fails |

The last row came first. It was started too early by mistake, before the last fix and beside a fuzzing campaign, with no processor
idle for much of it and the proxies up to 2.5 s late. It breached no promise of safety or progress. It overlapped the end of the endurance
run, on that run's cores too. The passing runs took about half of the machine.

Three trials of the additions below, with 8 cranes and cuts of 0.2 s on crowded cores (seeds 900, 900 and 901), breached nothing, and
each missed a rate: at worst 95%, with 4 to 13% held. The first also showed a hop at 154% of its rate, because the new meter added two
consoles together; it now meters each process.

**Added to the checker:**

- A crane stops reading until its socket has long overflowed (27). A gap is allowed only where the kernel says that it dropped
  something then. The seven or so cranes that share its process missed nothing.
- No sender or relay may send over 102% of a hop's rate in any second (25). The fullest was 100.2%.
- A blackout's `link_up` must be its own. Before, a later fault's would do.
- Bystanders' misses are listed by fault.

**What a pass does not show.** The losses are bursts of 20 on one hop of each path, never fades, and rates are judged only for streams
of 2,000 a second. By [the project's own figures](../../docs/performance.md#where-the-promise-ends) the brief's 99.9% fails in long or shared
fades and for slow streams. Only senders restart as a whole centre. Rows 20 to 24 and 26 are still unchecked, or nearly.

**Claims that were not borne out.** The performance page warned of a cliff below a budget of 2.4, which the program no longer had. The
README promised "never late" with no word of its assumptions. The operations guide said that an old console can never take a crane
back, though by the security page a receiver's restart forgets generations. All three are corrected.

**Changes to tests, reviewed:**

| change | verdict |
| --- | --- |
| cf10ff0, six tests | By reading: each only adds a demand or narrows a match. It restores a relay's SIGTERM only once the ends have gone, but `a_relay_that_has_nowhere_to_send_its_streams_waits_only_so_long` covers a live stream. |
| `thinner-than-its-chatter`, now over IPv6 | Stricter; seed and limits are unchanged. Before 618608d both forms fail; before 7244b00 only the new one does; at 0789c85 both pass. |
| f405432, the lab's probes | By reading: sound. Until 16 probes are answered, about 32 ms, no real delay is taken out of a hop, which can only make it slower. No limit changed. No test shows the wait itself. |

## Findings of the first check

**No breach of safety or progress in any run:** 19 runs with 18 seeds, and 26 million delivered messages. So the system needed no fix.

Rates are another matter, because the machine was shared, with a load of about 100 on 32 cores. These are all the runs on its twelve
quieter cores, where builds still intruded. *Held* is the share of datagrams that the proxies passed on over 2 ms late.

| seed | cranes (at 2,000/s) | held | path cut | relay down | worst stream | bystanders | loss report | restart | centre | `--strict` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 8 (8) | 2% | 99.977% | 99.996% | 99.975% | 100% | 2 ms | 244 ms | 138 ms | passes |
| 11 | 16 (16) | 4% | 99.973% | 99.998% | 99.957% | 99.908% | 161 ms | 212 ms | 325 ms | fails |
| 16 | 24 (24) | 20% | 99.987% | 99.978% | 99.917% | 75% | 291 ms | 634 ms | 134 ms | fails |
| 16, again | 24 (24) | 34% | 92.6% | 73% | 81% | 62% | 305 ms | 273 ms | 136 ms | fails |
| 7 | 100 (8) | 6% | 99.36% | 99.88% | 98.9% | 97.5% | 389 ms | 317 ms | 145 ms | fails |
| 15 | 100 (100) | 78% | 29% | 30% | 21% | 28% | 799 ms | 3.2 s | 7.8 s | fails |

In each failed run the proxies themselves stalled, for 0.3 to 3.3 s, so none of them shows Hawser at fault, and none shows it
blameless. The rates at 100 cranes were shown only later, above. The other runs were on the crowded cores, where cuts gave from 79%
to 100%. There, one hand-over took 17.6 s to its first message: the new epoch began after 0.5 s, and then the links kept going down and up.
Four more runs were lost to a full disk.

At seed 16 the bystanders lost a quarter of their messages while the cuts went well, which looked as if one stream's fault spread to
the others. So it was run again, with a sample each second of what else was on those cores. The losses moved to other faults, and came
when compilers filled the cores. The run itself took 3.5 cores, so 100 busy cranes need about 15.

- **Promise 9 is an average, and not true of every second.** The instant of a fibre cut can cost messages: 43 of them over 24 streams
  and two cuts, at seed 16. Two runs with cuts of 0.2 and 0.6 s had a worst stream of 99.81% and 99.88%. With cuts of 1.6 s, and proxies
  that kept time, every stream met 99.9%.
- **`docs/configuration.md` gave one thread for 32 streams.** It is one for 8. Corrected.
- **`recode = { all = N }` breaks promise 9, and no document said so** (below). Now one does.

## Five tests that were replaced along with the code

| test | verdict | now |
| --- | --- | --- |
| amplification | The replacement is right: a copy of a datagram still in flight is no replay, and another test shows that such a copy redirects nothing. But it skipped repairs, and saw only answers given at once. | It replays repairs too, and nothing may go to the outsider in the ten seconds after. |
| memory under a flood | Its limit was raised twice, from 1,000 bytes to 11,000, which the rule on fault tests forbids. The final form keeps the harness's queues out and is back under 1,000, with no growth over the last 100,000 datagrams. As strict as at first. No time passes in it, so it cannot see growth on a timer. | Unchanged. |
| `Recode::All` and the MTU | **Weaker.** It went from no miss to half missed, with one pair of MTUs and other traffic. And the failure was real: on the old traffic that mode misses 20 of 880 messages at MTU 1,400 and 479 at 9,000, with no loss on any path. The likely cause is its window, a count that reaches back past what the receiver keeps. The mode only sizes a relay, for which a constant window is the point, so it stays. | Four pairs of MTUs and both kinds of traffic; no miss on a busy stream at MTUs up to 1,400. The no-miss demand on a slow stream was not restored in 0.1.0. It is now, since the window is also limited in time. |
| the first lie | Stricter in what matters: with `Reserve::restore` taken out it fails, and the old one passes. But it compared only the sums of 17 runs, and the old scene was dropped. | Each run is compared, and the old scene is back beside it. |
| a liar against a cut | Paired fades are a better test. But the seeds went from 3 to 4 to 2, and 0.1 points on a cut that costs 0.2 let a liar be 60% worse. | Four seeds, and 0.03 points. The worst lie is 0.006 points over the cut. |

An application that stops reading is covered for the library, by `a_reader_that_stops_gets_numbered_losses_and_then_messages_again`.
Behind a gateway it is the application's own socket that overflows, which the documents leave to it; the checker now plays that (27).

## A second outside check, of connections

A new harness was written from the brief and the documents alone. At 9e46716 it played 15 scenarios on real processes, with 3.6 million messages, 475 epochs
and 130 random faults under load. **No safety promise was broken.** With one path cut, the worst stream had 99.957%. Restarts took at most 355 ms, and hand-overs 473 ms.
Reloads cost the other streams nothing. That harness is not in this repository.

- The documents said that a dead peer is noticed within 120 ms. It took up to 154 ms, because the last packet comes over the slowest path. We corrected the documents, not the program.
- An idle end with a cut link sent 48 datagrams a second. That is now 33, but still 45 in the first seconds after the cut.
- Once, on a busy machine, an urgent stream beside floods had 99.88% with the fibre cut. It did not happen again, and is not explained.

## Since connections

The figures above are from one stream for each crane. Now each crane has one connection with three streams: video and
commands from its console, and status back. Every check applies to each stream by itself. The status has two receiving
hosts, so its epochs are followed for each host, and the generation that counts is the receiver's. Its clean end on SIGTERM
is not checked, because the consoles stop first.

## A third outside check, of 0.2

Another harness was written from only the brief and the documents, for what is new in 0.2. It is not in this repository.
**At d274698, the last change of the code, `hawser take` can report success and do nothing, and the overload run fails.** No run gave wrong bytes,
a repeat, a wrong order or a silently late message on a stream.

### Promises checked

| | promise | source |
| --- | --- | --- |
| 1 | Rows 1 to 3, 5, 6 and 12 to 14 above hold for cranes that share trunks, and behind relays that recode | README; changelog |
| 2 | An unordered stream delivers or reports each number once. A steady stream delivers nothing early | configuration |
| 3 | A sender that keeps running numbers each datagram or logs it as refused. What it sheds is never delivered | configuration; operations |
| 4 | A reload, a rotation of secrets or a fault of another process ends no epoch of a stream that it does not change | operations |
| 5 | An overloaded end reports what it pauses as lost, and resumes every stream afterwards | runtime |
| 6 | Two-way UDP keeps bytes and order, and a reply does not reach another client | configuration |
| 7 | The tunnel keeps bytes, repeats nothing and drops a false source address. TCP through it is intact | tunnel |
| 8 | One console controls a crane at a time, and gets its video. Each command is from the console last named | hand-over |
| 9 | `take` and `release` return when the crane has confirmed them. Only a long silence of the controller moves the crane by itself | hand-over |

### What was run

Ten cranes, with ids 27 to 36 and so in two groups, each ran in its own network namespace. They reached one centre through three pools of two relays.
The paths took 8, 25 and 40 ms. The radios lost 5% in bursts of 20, between relay and crane, and one datagram in 500 was replayed or damaged. Each crane had six
streams, a two-way entry and the tunnel. Three cranes had over 3,000 messages a second. Clients recorded every send and arrival. The seeds were fixed.

| run | seed | first result | at 503f556 |
| --- | --- | --- | --- |
| kills, pauses and cuts of ends and relays | 1 | finding 4, at b3bbce4 | kept |
| reloads, also during faults | 2 | finding 4, at b3bbce4 | finding 4 |
| ends and relays starved of processor time | 3 | finding 3, at b3bbce4 and 6cad3eb | kept |
| faults during a fibre cut, with relays that add repairs | 4 | finding 4, at b3bbce4 | kept |
| the same with `recode = { all = 16 }` | 5 | kept | kept |
| the same with one crane's traffic | 7 | kept | kept |
| secrets rotated, interfaces made again, a shared `listen` port | 8 | kept | kept |
| three consoles and four cranes, in 19 situations | 6 | kept | **finding 1** |
| 3,000 two-way clients, and a server that answers after 1 s | | finding 2, at b3bbce4 | kept, also with 12,000 and 8 s |
| the first checker, with 8 cranes | 1 | safety and progress kept, at b3bbce4 | safety and progress kept |

Seeds 5 to 8 first ran on the hand-over work just before it landed. The final runs of seeds 1 to 8 delivered 4.8 million messages on streams.
A real record was falsified in 13 ways, such as changed bytes, a late message, missing loss reports and a wrong controller. Each was caught.

One more change followed, d274698, to the rules for overload. Seeds 1 to 3 and the small test of finding 1 were repeated on it; the other runs were not.
Seeds 1 and 2 showed only finding 4. Seed 3 failed, with finding 3. Finding 1 is still there.

### Findings

1. **A take can succeed and do nothing. Not fixed.** South takes the crane, and north takes it back before it has heard of that. North's command prints
   "this console is in control" and exits with 0, but south keeps the crane. It happened twice in one run, and again in a small test with 40 ms on north's path.
   With no delay, the command fails as it should. The crane still had one controller, and named it correctly.
2. **A two-way reply reached another client. Fixed in 4baf93c.** With over 256 clients, 34 of 3,000 got another's late reply. The page now names two exceptions.
3. **Paused streams did not resume.** At b3bbce4, 99 flows were still paused 10 s after the load had gone. At 6cad3eb ten were, on a machine that was itself overloaded.
   At 503f556 the run passed, on a quieter machine. **At d274698 it failed again:** five streams of low priority had not resumed, though their losses were numbered.
   In the last five seconds the centre was 48 to 59% busy and hardly waited for a core, so it had room. Half of the video streams took 6 s to resume. This is open.
4. **An unordered stream can end with gaps that have no number.** If its epoch does not end cleanly, some numbers below the highest delivered one are neither delivered nor reported.
   In the last runs every number below `next` was accounted for. 29a4725 mended this after those runs: the gaps are now reported as lost.
5. **Two false diagnoses**, which 29a4725 mended. A relay logs `wrong_token` after one or two damaged datagrams. Once, under overload, an end logged `mtu_too_high` for a link with no such limit.

Two small programs, in Rust and in C, were written from the library's page, and exchanged 200 messages through a relay and a direct path at the first try.
The page did not say how to give a token in Rust, and now does. The counter `repaired` can mislead: it showed 188 of the 200, with no loss on either path.

### Not covered

- Rates and time limits. Other work loaded the machine. At 503f556 the first checker had 99.4% with a path cut, 85% for bystanders and 73% beside a crane that stops reading.
  Its own proxies were late for 13% of datagrams, so this shows neither that Hawser is at fault nor that it is not. Progress meant a delivery within about 10 s of the last fault.
- Different clocks, lying relays, attackers, more than ten cranes, and real networks.
- The library, Python and GStreamer under faults; Ethernet and IPv6 tunnels; the target rate; the order in which an overloaded end pauses streams.
- Which kind of repair a relay made, or whether a starved relay refused connections. Counters show only that relays recoded, by tens of thousands in the final runs.
- For the tunnel and two-way UDP, clients see no numbers. So losses were not matched with reports, and any nearby `late` line excused a late packet.

## Repeated after the last fix

The same scripts were run once more on the code of 75f839d, as part of the last fixes. The runs with faults, with an overload, with consoles and with many two-way clients kept every promise that they check.
The overload run had failed at d274698, and nothing has changed there since, so that fault stands. The other five runs were stopped or not begun.

## Version 3, a second time

**The library, the tunnel and hand-overs**, at b695ab2. A checker who had not seen the code first wrote programs in Rust, C and Python from the guides, and set up a tunnel. All ran at the first try. In 1,172 faults, with 1.9 million
deliveries and 319 changes of controller, no message was wrong, repeated, out of order or silently late. The checker also proved 11 faults. The worst: a `take` that had failed could take the crane later, one crane could use up a centre's ports
for two-way UDP, and the library could give an old console's commands after the new one's. A second checker confirmed that nine are fixed, in 21 variations. Those showed three smaller faults, which are fixed too. The other two are documented limits.

**Faults under load**, at 3ef2b06 and c81126e, with limits and seeds fixed beforehand:

| promise | recorded | result |
| --- | --- | --- |
| intact, in order, once, never silently late, epochs not mixed | 8 runs, 48 million deliveries | held |
| one controller at a time | 1,728 hand-overs | held; at most 238 ms |
| resumes within 500 ms | 528 restarts of a stream | held; at most 263 ms |
| 99.9% with a path or a relay out, over all streams | 48 cranes, 3 runs | held in two. **98.4% in the third**, in which the checker's proxies stalled for 327 ms |
| the same for each stream | the same runs | **failed**: the worst had 99.70 and 99.82% in the two good runs |
| losses reported within 100 ms | 5 runs | **failed in two**: the stalled run, and the overloaded sender, at 110 ms |
| an overloaded end keeps some streams whole | 120 cranes | **failed.** The sender raised no alarm for 3.8 s, and lost 3 to 31% of its commands in each of five seconds. Four more runs did not repeat it. The receiver had one second with no whole stream |

In one rehearsal, `valid_until` was 0.4 ms too late. The checker's proxy could then deliver sooner than the configured `min_delay`, which breaks a stated assumption. It was corrected before the recorded runs.

**Repeated after the last fix**, at 1c08464, by another checker with the same limits and seeds. In 32 million messages none was wrong, out of order or silently late. Hand-overs, and 75 random faults, kept their promises.
The overloaded sender and receiver kept all commands and at least 36 and 27 videos whole. **All three strict runs failed:**

| seed | with a path cut | with a relay's fault | the worst stream | the latest loss report |
| --- | --- | --- | --- | --- |
| 8101 | **99.09%** | **96.08%** | **93.99%** | **121 ms** |
| 8102 | 99.998% | 99.989% | **99.78%** | 47 ms |
| 8107 | 99.992% | 99.991% | **99.78%** | 31 ms |

By our mistake, a swarm ran on all the machine's cores during the first minute of the run of 8101. That probably explains its figures, but the failure stands. Two diagnostic runs of that seed had a worst stream of 99.68 and 99.77%,
and 3ef2b06 had 99.65 and 99.78%. So the worst stream's misses are real, and are not diagnosed. It is probably a stream of 400 messages a second.
