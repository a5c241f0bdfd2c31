# The promises

What the brief and the documents promised at 2b92335, listed from those texts alone. Each row is one statement that a record of a run can confirm or refute.
Figures of speed and cost are left out. *The brief* and *design.md* are the customer's request and our first design notes, which are not in this repository. The other sources are `README.md` and `docs/`, as they were at that commit.

A *record* is every send, every frame that a client got, every JSON line, and the time of every fault. *On time* means delivered within the stream's deadline.

[The last section](#what-030-changes-and-adds) brings the list up to 0.3.0, and [the check of that release](../runs/promise-checks.md#2027-01-08-the-check-of-030) has its verdicts.
**Those in the tables here are older: of 437369a4 (2027-01-06) for the stream check, the hand-over check and all the fault cases, and of f9645b3 for the rest.** *Spoiled* means that the machine stalled, so the run shows nothing. [promise-checks.md](../runs/promise-checks.md) has every run. *Not checked* means that none of those runs played the promise.
Names such as H1 are known bugs; a `bug-` file in this folder tells what became of one.

## The brief's five promises

The brief attaches **no conditions** to these. Where a page of the project does, that page weakens the promise, and the case is still a bug.

| | promise | weakened by | checked as | last verdict |
| --- | --- | --- | --- | --- |
| P1 | "Every packet handed to the application is byte-identical to what was sent. Packets come in send order, with no duplicates." | security.md, Snapshots: a receiver restored from memory may repeat messages. `delivery = "unordered"` is the user's own choice | each delivery has the hash and length of the send that it names; sends are delivered in ascending order, and none twice, also across epochs | held |
| P2 | "Each packet is either delivered within 60 ms of sending or reported to the application as a numbered loss. It is never delivered silently late." | README, Known limits, and clocks.md, The assumptions: "never late" needs a true `min_delay`, at most 200 ppm of drift and a clock that never stands still. configuration.md, Frames: what is on its way when an epoch ends uncleanly gets no number. A message may be handed over late if a `late` frame follows | no arrival over one deadline after its send without a `late` frame; every send is delivered or numbered as lost, except around an unclean end of its epoch | no message was silently late, and each had a number. **Broken** in known cases that were not played (N1, N11, N16, O1, T21, T30) |
| P3 | "With one path fully cut and the others at 5% bursty loss or less, at least 99.9% of packets meet the deadline." | README, Known limits: not in fades of over 20 ms, joint fades, tight radios, slow streams, the instant of a cut, a cut of over 30 s with no claim about clocks, beside a transfer of the same priority, or on a host that stalls. scale.md: not met by 4,000 cranes | 2,000 messages a second over 8, 25 and 40 ms; each path cut in turn, either way; each stream by itself, from the instant of the cut (design.md, promise 4). P7 to P11 are its special cases | held in seven cases. A fault case with short queues was spoiled |
| P4 | "A relay crash, pause or restart can only reduce redundancy. It never causes wrong decoded data." | README, Known limits: with two paths, a relay that drops much "can do more harm than its cut" (P27) | relays are killed, stopped with full buffers and restarted, one path at a time: P1 holds, each stream keeps 99.9%, and no epoch ends | safety held, and no epoch ended. The 99.9% was spoiled in `relay-faults`, at 0.27%, and held at ceaafcab. Earlier it was **broken** with 200 cranes on a busy machine, which was not played again |
| P5 | "After a sender or receiver restart, the stream resumes under a new epoch, and packets from different epochs are never mixed." | README, Known limits: about one random scenario in 6,000 stalls | after each restart a new, never used epoch is announced and delivers; an epoch's messages come from one life of one sender; no frame of an old epoch follows | held |

## Streams

| | promise | source | checked as | last verdict |
| --- | --- | --- | --- | --- |
| P6 | On the everyday paths (5G loses 5%, microwave 10%, none cut) packets arrive within 60 ms. Read as at least 99.9% for each stream | brief, first paragraph | share on time | held. **Broken** on a narrow link with a false `rate` (S7), and beside 400 idle peers on a shared core (D10) |
| P7 | P3 holds for slow streams: 400 messages a second, and commands at 100 or 20 a second, alone or beside video | brief, promise 3; design.md, promise 4. Weakened by performance.md, Where the promise ends | share on time | **broken** in `slow-alone`, by up to 0.18% (K1). Held in seven cases |
| P8 | P3 holds for any bursty 5%: bursts of random length with a mean of 20, and fades in time | brief, promise 3. README claimed it only for fades of up to about 20 ms, and now claims less: an average in the simulator, for fades of 10 ms. The promise stays as it was | share on time, for each model of loss | **broken** in fades of 10 ms, by up to 0.24%, and of 40 ms, by up to 0.96% (K1, K10). Spoiled in random bursts, which were **broken** at 4f76a782 |
| P9 | P3 holds in a cut of any length, with the files that `hawser init` and `hawser fleet` write | clocks.md, A long cut; CHANGELOG ("so that its stream survives a long cut"). Weakened for files with no claim, which `hawser init --tunnel` writes | share on time from 35 s into a cut of 70 s | held with a claim about delays. **Broken** with none, by 1.8% (U3) |
| P10 | P3 holds for video beside a transfer with a long deadline and the same priority | brief, promise 3; CHANGELOG ("A stream's deadline does not change how the paths are judged for other streams"). Weakened by README, Known limits | the video's share on time during repeated cuts | **broken** in `transfer-heavy`: one of four videos missed 0.13% (K5). Held in `transfer-at-cut` |
| P11 | Priority is strict: "a stream gets only the rate that higher ones leave, after their redundancy". An upload of low priority costs no other stream its 99.9% | configuration.md, Streams; design.md, decision 11 | share on time of video and commands beside an upload that offers more than the paths carry | held. It was **broken** at ceaafcab, mostly just after one stall of the machine |
| P12 | "Within an epoch, messages and losses cover every number exactly once, ascending", the last before a silence and the shed ones included. A message's number is its place among the sends | configuration.md, Frames; runtime.md, What is bounded; design.md, promise 2 | the frames' numbers have no gap or overlap; number minus place is constant; nothing is unaccounted for when the traffic has stopped | held |
| P13 | Until its `valid_until`, "the message is provably within its deadline" | configuration.md, Frames; clocks.md, From where to where | `valid_until` is at most send + deadline | held |
| P14 | While a path works, a loss is reported within 100 ms of its deadline, also by an overloaded end | scenarios.md, `loss_overdue`; runtime.md, Overload ("reports it as lost, in time"); design.md, promise 2. Weakened by README, Known limits | arrival of the `lost` frame, less send and deadline | **broken** in three overloads, by up to 260 ms (D3), beside 400 idle peers (D10), and on a thin last path (S9). Spoiled in `long-cut-init` |
| P15 | While messages flow, a dead peer is reported as `link_down` within 120 ms plus the slowest path's delay. `link_up` or a new epoch follows, and the losses are then numbered | configuration.md, Keep-alive and JSON lines | times of the frames, against each blackout | held |
| P16 | An idle end reports `link_down` within `keep_alive` + one RTT + 170 ms, and the next message wakes it at once | configuration.md, Keep-alive | the same on an idle connection; 99.9% after silences in which the fibre was cut | held |
| P17 | On an unordered stream "each number is still delivered or reported exactly once". At an unclean end, it "reports the gaps below its highest delivered number", and nothing from `next` on was delivered | configuration.md, Streams and Frames | the set of numbers at each end of an epoch | held |
| P18 | With a steady latency, no message leaves before it is that old (less `clock_uncertainty`), and the other promises hold | configuration.md, Steady latency | age at arrival | the other promises held; the latency itself was not checked |
| P19 | A running sender numbers each datagram or logs it as `refused`. What it logs as `shed` is never delivered | configuration.md, JSON lines; design.md, promise 6 | sends = numbers + refused, for each life of a sender | held |
| P20 | Without frames, the `lost` lines account exactly for what is not delivered | configuration.md, Rate limit ("the counts stay exact") | P12 from the log | held |
| P21 | A long message comes whole or is a numbered loss, up to 65,507 bytes with its frame. No datagram is over its path's `mtu`. An end sends at most each path's `rate` | configuration.md, Streams and `[[peer.path]]` | P1 with sizes up to 20,000 bytes; sizes and each second's bytes at the proxies | held |
| P22 | A claim about delays or clocks that the samples contradict is dropped with an alarm. True claims and honest relays raise none. Steps of the wall clock make nothing late | clocks.md, What is checked; scenarios.md, The swarm | no such alarm in any honest run | held on real processes. At 05bc39f0 an alarm blamed an honest relay in the swarm (S18), which was not part of this check |

## Restarts and relays

| | promise | source | checked as | last verdict |
| --- | --- | --- | --- | --- |
| P23 | After either end restarts, delivery resumes within 500 ms while a path works, or 2 s when a whole centre restarts. That includes both ends at once, a restart during a blackout, and an old, empty or damaged state directory | README, Known limits (only with an RTT under 80 ms); scale.md; design.md, promise 6; security.md ("restoring an old disk") | from the start of the process, or the end of the blackout, to the next delivery | held. An Ethernet tunnel held earlier. O10 was not played |
| P24 | Both ends see the same epoch. The survivor reports `epoch_ended`, with the first number not accounted for. An epoch ends only when an end restarts or closes it | configuration.md, JSON lines; library.md, first table | frames against the sender's lines and the faults | held |
| P25 | On SIGTERM a sender ends each epoch cleanly, with its last number. The service waits at most 1 s | operations.md, Stopping | `clean` and `next`; time to exit, allowed 1.2 s | held. At ceaafcab, in three starved fault cases, a receiver that stopped or reloaded did not learn its sender's last number |
| P26 | After a blackout or a pause of an end, delivery resumes within 500 ms, and from 1 s and two deadlines on there are no more misses than without it | scenarios.md, The swarm (`stall_ms`, `recovers_fully`) | time to the next delivery; 99.9% afterwards | **broken** in `stalls-receiving` and `stalls-busy`, with up to 10 s to resume (D1), and beside 400 idle peers (D10). Spoiled in `stalls-sending`. Held in `blackouts`, and after a one-way cut of the last path (S20) |
| P27 | A relay or path that drops part of the data is no worse than its cut, also with only two paths | brief, promise 4; design.md, promise 5 and decision 5; security.md, first table. Weakened by README, Known limits | misses of cranes whose path drops 45% of the data, against those whose path is cut | held, also in `budget-brief-loss`. The open parts of K12 and K13 were not played |
| P28 | Connections leave a dead or draining relay for another of its pool. A drain costs no deadline, and ends within 5 s | operations.md, Upgrade a relay | share on time while relays are upgraded one by one | held |
| P29 | Of two ends with one key, the higher `generation` takes the connection, and a lower cannot take it back | configuration.md, `[[peer]]` | epochs against the rivals' lives | held |
| P30 | No fault of the network or of another process makes a process crash or hang | runtime.md, Threads; security.md, first table | no exit that was not asked for; each exits on SIGTERM | held |

## Overload and isolation

| | promise | source | checked as | last verdict |
| --- | --- | --- | --- | --- |
| P31 | An overloaded end raises the alarm `overloaded` | runtime.md, Overload, "What it says" ("after a second in any case") | within 1 s of the first second in which over 5% miss | held |
| P32 | An overloaded thread "keeps some streams whole", and pauses the lowest priority first | runtime.md, Overload; README, Known limits. Weakened in the same section ("a receiver often keeps no stream whole") | from 2 s on, some video has 99% in each second, and commands of high priority have 99.9% | **broken** in `overload-crowded`, `-collapse` and `-deep`: 5.4 to 23% of the commands, and seconds with no whole video (D3). Held in the other overloads |
| P33 | When the load has gone, every paused stream resumes | runtime.md, Overload, "How many" | from 2 s afterwards each stream has 99.9%, those of low priority too | **broken** in `overload-crowded`: 0.24% of the uploads. Held in the other overloads, but **broken** in a second run of `overload-deep` (D3) |
| P34 | A stall costs only the messages that it holds up. "One stall, however long, is not enough" to pause a stream | runtime.md, Overload, "When"; brief, promise 3. Weakened by README, Known limits | a centre with 32 cranes on one thread is stopped for 20 to 100 ms: 99.9% of what is sent from 100 ms after each stall, and no alarm | **broken** in `stalls-receiving` and `stalls-busy`, with 20 and 46% of the video, and hundreds of alarms (D1). Spoiled in `stalls-sending` |
| P35 | An overloaded relay keeps some connections whole, refuses high priority last, and takes the others back. A stall or a flood without tokens makes it refuse nobody | runtime.md, Overload, "A relay" | shares on time through one full relay | not checked |
| P36 | One crane's death, cut or restart does not hurt another | runtime.md, Isolation | 99.9% for the cranes that no fault names | held |
| P37 | Whatever a peer sends with valid keys, it cannot stop another connection or delay it by over about 1 ms | runtime.md, Isolation; security.md, first table | a neighbour's delay beside a hostile crane | not checked |
| P38 | Every queue and table has its stated bound, so memory does not grow | runtime.md, What is bounded | resident memory over a long run | held in one short run; no long one was played |

## Hand-over

| | promise | source | checked as | last verdict |
| --- | --- | --- | --- | --- |
| P39 | "Two consoles never control it at once, and the console that gets its video is the one whose commands it takes" | handover.md, top | deliveries at the crane and at each console, by time | held |
| P40 | `take` and `release` return when the crane has confirmed them, or fail within 3 s. A failed take has no effect later. Of two at once, one fails | handover.md, The commands | exit codes against the crane's `controller` frames | held. The open part of H1 was not played |
| P41 | Each stream is told the controller between the old epoch and the new. Every message is from the console last named | handover.md, Who is told | order of frames; each message's origin | held |
| P42 | A standby takes over only after `takeover_after` of silence, and then within 0.6 s; never after a release, or for the crane's own outage. The old console does not take the crane back | handover.md, When something fails | controller against the faults | held, also for a controller that restarts just in time (T28) |
| P43 | After the crane restarts, the same console has it within 500 ms; with a `state_directory`, also if that console has restarted too | handover.md, When something fails. Weakened by security.md, "A crane's memory of its controller" | whose messages are delivered afterwards | held, also with lost disks. The open parts of H1 and H2 were not played |
| P44 | A standby cannot read another console's messages or send as it, and uses at most a sixteenth of the crane's hop | security.md, first table | what a standby gets and sends | not checked |

## The tunnel and two-way UDP

| | promise | source | checked as | last verdict |
| --- | --- | --- | --- | --- |
| P45 | The tunnel carries any IP packet unchanged and once, also above its MTU. "A path can be cut without any of them reconnecting" | tunnel.md, top and The MTU | hashes of packets and of TCP transfers through faults | held; TCP was not played |
| P46 | A packet goes to the peer with the longest matching prefix. One whose source is not that peer's is dropped and counted | tunnel.md, The keys | who gets which packet | held for the source; the prefixes were not checked |
| P47 | A packet is in the first class that matches, and is dropped if it cannot meet that class's deadline | tunnel.md, Classes | age at arrival, for each class | held |
| P48 | After a hand-over the crane's packets go to the new console, and only that one reaches the crane | tunnel.md, In a fleet | origin and destination of packets | held |
| P49 | Each reply goes to the client that it is for, and comes only from `forward_to`. A forgotten client's port is not used again for two minutes, also after a crash | configuration.md, Two-way UDP | each reply names its client | held. The open part of O2 was not played |
| P50 | One peer's clients cannot use up the ports of the others | configuration.md, Two-way UDP | a neighbour's new clients are answered | not checked |

## The library and its bindings

| | promise | source | checked as | last verdict |
| --- | --- | --- | --- | --- |
| P51 | P1, P2, P5 and P12 hold in Rust, C and Python, up to the return of the call. A reader that stalls gets numbered losses, and a message that is held too long is reported `Late` | library.md, What a program must know; python.md | the same record, from a linked program | not checked |
| P52 | A send never blocks. One that fails uses no number: with no epoch, no receive stream, over 64 KiB, or with 1 MiB waiting | library.md, What a program must know | results of sends against numbers | not checked |
| P53 | Adding, closing or reloading a stream or a peer disturbs no other. A close waits until what was sent has had its chance, and wakes whoever waits | library.md, The calls; C and C++ | epochs and misses of the others | not checked |
| P54 | `recv_async` can be cancelled without losing anything. Losses are never among the `Skipped` events | library.md, Many peers; the table of events | P12 under cancellation and unread events | not checked |
| P55 | No panic crosses into C. Handles may be freed before or after `hawser_close`. A wrong setting is an error for the caller alone | library.md, C and C++; runtime.md, The parts | no crash, under a sanitizer | not checked |
| P56 | In GStreamer one buffer is one message, the buffer after a loss has `DISCONT`, and the sink never blocks | gstreamer.md | buffers and flags | a pause made no buffer late (R5); the rest was not checked |

## Security

| | promise | source | checked as | last verdict |
| --- | --- | --- | --- | --- |
| P57 | Paths and relays cannot read a message. A replayed or damaged datagram delivers nothing and ends no epoch | README, top; security.md, first table | no plain text at the proxies; P1 and P24 while datagrams are replayed and damaged | held |
| P58 | An outsider cannot inject, use or amplify through a relay, or make memory grow | security.md, first table and How | bytes answered to an unproved address; memory | not checked |
| P59 | A relay with the pool's secret cannot cause a wrong, repeated or reordered message, declare a loss or move a clock. It is quarantined within 1 s of lying | security.md, first table; design.md, promise 5 | needs a relay that lies | not checked |
| P60 | A token admits one end of one connection, at its rate, until it expires. Its holder cannot join, read or address another connection | security.md, How; configuration.md, Keys and tokens | needs a hostile client | not checked |
| P61 | A peer cannot crash this end, break its numbering, or open a stream that it has not listed | security.md, first table | needs a hostile peer | not checked |
| P62 | Secrets are never logged or shown in an error or a status page, and are written for their owner only. Only root or the endpoint's user can `take`, `release` or `drain` | security.md, The host; configuration.md, top; monitoring.md | output and file modes | held for `take`, `release` and `drain` beside a hostile user; the rest was not checked |

## Operations

| | promise | source | checked as | last verdict |
| --- | --- | --- | --- | --- |
| P63 | A reload ends no epoch of a stream that it does not change. A file with a mistake or a taken port changes nothing | operations.md, Reload | epochs across SIGHUP | held |
| P64 | Adding or removing a relay, rotating a pool's secret and renewing tokens end no epoch and miss no deadline | operations.md, Add a relay to Rotate a secret | epochs and shares during a roll-out | held |
| P65 | A path comes back by itself, and disturbs no other: 50 ms after its interface does, about 2 s after a dead NAT entry, and after a new address. A missing name or an expired token is an outage of that path only | operations.md, Modems and routes; Reload | time until the path carries data | held by its scripts' limits. The last miss came 88 to 165 ms after an interface was back |
| P66 | A path that is blocked for about 3 s gives an `obstacle` line that names the true cause. `/health` is 200 only if every worker answers within 3 s. received + lost = sent | monitoring.md | lines and pages against the faults | held for obstacles and `/health` |
| P67 | The same key and inventory give the same files, and a change rewrites only the hosts listed for it | configuration.md, A fleet | files compared | held |

## Rings, moves, receipts, spares and the API

These were listed from `docs/` after those parts had been built. Their verdicts are those of [the check of the data plane](data-plane-check.md).

| | promise | source | checked as | last verdict |
| --- | --- | --- | --- | --- |
| P68 | P1, P2, P5, P12, P13 and P41 hold for a program on a ring, up to the return of its call | rings.md, top; the brief | the record of C programs at both ends, under random faults | held |
| P69 | A program that attaches gets `NewEpoch`, and as `Lost` every number that no earlier program was given or told of. A sender goes on with the next number, and what a killed one had sent still goes | rings.md, What differs | each number once over all the lives of a stream's programs | held |
| P70 | A program that dies, stalls or writes rubbish harms only its own stream. "The service trusts nothing in their memory" | rings.md, What differs; security.md | a neighbour's record, and the service's life and descriptors, beside a client that misuses memory, bells and requests | held |
| P71 | Only a stream's `user` can attach, one program at a time. A reload takes the stream from a user who has lost it | rings.md, top | other users' answers; the ring after such a reload | held |
| P72 | Handles outlast the service's restarts and reloads, with `EpochEnded` and a new epoch | rings.md, What differs | every stream delivers after the faults | held |
| P73 | A message is confirmed to its sender only once it has left its gateway or ring, or is a loss | rings.md; gateways.md | | not checked, but by its authors' tests |
| P74 | A seal "reveals no content, and allows no forgery" even with a repeated nonce. Short tags can then be forged, and no message depends on one alone | security.md, How and Snapshots | read; bytes against a third implementation | held by reading. The composition has no outside analysis |
| P75 | A move to another thread keeps every epoch, and loses nothing | runtime.md, Threads | P68 and P30 under forced moves; misses with no other fault | held. **Broken** by a reload to a `listen` path, which is mended |
| P76 | P1 to P5 hold with hop receipts and skipping | protocol.md, Hop receipts | P68 on hops of 2 and 3 ms | held for safety; the 99.9% was not checked |
| P77 | A false receipt counts only for its own path, and a hop's repairs are bounded whatever the receipts say. A skipped packet's tag is checked | protocol.md, Hop receipts | needs a relay or a crane that lies | read, and not played on real processes |
| P78 | "Nothing can be changed from another host until the file has an `[api]` table", and then only by a listed client within its rights and `cranes`. A reload revokes at once | api.md | each command from ten kinds of caller, against the crane's `controller` lines | held |
| P79 | With `if_free` a take "displaces nobody: the crane decides, so of two at once only one succeeds". A take that starts over 2 s after its connection has no effect | api.md, Using it and Limits | races of two consoles; a paused console | held |
| P80 | A malformed or oversized request is refused, and changes nothing | api.md, Limits | answers and `controller` lines | held |
| P81 | A takeover or a drain goes to the first standby that has room, and never beyond its `capacity`. A controller that keeps its deadlines keeps its cranes | handover.md, Spares | holders after a drain and a death; sparse traffic with no fault | held |
| P82 | "Nothing that was written while a console had no control reaches the crane after its next take", also across restarts | tunnel.md, A change of control | a TCP write without control, with runs in between | **broken** by runs with no tunnel, which is mended |
| P83 | A relay that adds 20 ms or loses a fifth is left, and named by `relay_sick` | monitoring.md, HawserRelaySick | | not checked |
| P90 | A crane gets only commands that its controlling desk wrote under that assignment, and none from the old desk once a new one is confirmed. Control never comes back by itself, and a failed assignment never acts later | desks.md | each command's desk and times, against the API's answers and the restarts | held in `desks-` |
| P91 | A desk gets only its own crane's streams. Each change begins new epochs, which name the far end | desks.md | each message's crane and epoch | held in `desks-` |
| P92 | P1, P2, P5 and P12 hold from crane to desk and back, also after a hidden pause of the host | desks.md | ages on the true clock, and numbers against the sends | held in `desks-` |
| P93 | A change takes under 100 ms, and the host adds under 2 ms to a message for a desk in its room | desks.md | the API's times, and ages beside a stream that ends at the host | held in `desks-times` |
| P94 | A watcher can send nothing, costs the radios nothing but a keyframe, and holds up no other desk | desks.md | | not checked from outside |

## What 0.3.0 changes and adds

These were listed from the README and `docs/` at c538f867. What weakens a promise is now all in [the limits](../../docs/limits.md).

| | what the manual says now | source |
| --- | --- | --- |
| P2 | It also holds across a hidden pause of one end. `late` means "may have been late" | clocks.md |
| P9 | `hawser fleet` and `hawser init` write no file without a claim, so it holds for all that they write | clocks.md, A long cut |
| P14, P32, P33 | At twice a thread's capacity, commands keep 99.9% from 300 ms on, and losses are reported within 100 ms. Back at 0.8 of it, every stream is whole within 500 ms | runtime.md, Overload |
| P40 | A take of over 16 cranes may last longer than 3 s. A take acts once at most, and a release is repeated until it arrives | handover.md, The commands |
| P42 | A controller that is alive also loses its busy cranes, once it has lost `takeover_after` and a fifth of its time to stalls | handover.md, Spares |
| P43 | After a boot, a listed crane obeys nobody until a take, whatever its disk holds. A restart of its process keeps the controller | handover.md, top |

| | new promise | source | checked as |
| --- | --- | --- | --- |
| P84 | After a revocation and a reload, relays and peers refuse the stolen machine within a second. No later run of `hawser fleet` makes its secrets work again, and its number stays usable | fleet.md, A stolen crane | traffic of the stolen file, and of its successor; sequences of edits |
| P85 | A key's rotation ends no epoch, and any host may restart meanwhile | fleet.md, Rotating a key | P1, P5 and P43 while keys rotate under random faults |
| P86 | `hawser drain --console` hands each crane to a standby, and returns when the machine controls none | handover.md, Spares | its answer against the cranes' controllers |
| P87 | The log has a line for each epoch and each controller, and its counts stay exact | log.md, The rate limit | a sender's lines against its sends and the takes |
| P88 | A take or an assignment that has waited 2 s at a paused host does nothing | api.md, Limits; desks.md | whose commands arrive after a newer assignment |
| P89 | A desk's player sees one RTP source across changes of crane and restarts of the desk | cameras.md | needs real players |
| P95 | A survey's verdict agrees with real runs, and an `incident` line names the true cause of a gap | survey.md; monitoring.md | needs emulated sites |
| P96 | All that 0.2.0 stored opens, and a running port moves crane by crane | CHANGELOG.md | needs both versions |
