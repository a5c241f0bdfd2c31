# The outside check of 0.4.0

A model that wrote none of the code recorded what applications sent and got while nodes failed, on four to six cores of a busy machine. So it judged safety and progress, and few rates.
The numbers are those of [the list of promises](../reviews/promises.md). *First* is dd1ad1fe, and *last* is the release build of 5c43b434. Only the system cases' scripts are in the project.

**No message was wrong, repeated, out of order or silently late, no crane had two drivers, and nothing crashed.** Two promises broke, and both are fixed.

| promise | how it was played | outcome |
| --- | --- | --- |
| Right bytes, in order, once, in one epoch; on time or a numbered loss (P1, P2, P5, P12, P13) | every run below | held |
| A fault costs time, but no right answer (P4, P30, P39 to P42, P100) | a port of 12 cranes and five hosts under random faults: 641,000 sends and 293 faults and commands at first, 583,000 and 276 at last | held |
| Delivery resumes within 500 ms (P23, P26) | the 513 gaps of those runs | at worst 276 ms at first. At last two took 502 and 537 ms, on cores that stalled for up to 228 ms |
| An old or empty disk gives no control, and a release lasts (P101, P102, P118); clocks, reloads and takeovers | 50 system cases on fresh seeds, at a596d860 with assertions. The time ran out before those of restarts and storms | held |
| One driver, and only the controller is obeyed (P90 to P92), also by the PLC | the nine `desks-` cases with faults at first, and the three direct ones at last | held |
| No command after a confirmed release (P90) | [595 ends of a drive](#ends-of-a-drive), on both routes | **broken** twice by PL4; held since its fix |
| A lying relay costs no more than its cut (P59, P77) | [18 lies](#a-lying-relay), in 1.1 million sends | held |
| The promises hold on rings (P68, P69, P72) | [7.8 million sends](#rings) and 279 faults | held |
| After an overload every stream is whole again (P33) | [starved ends and relays](#overload) | **broken** by [OK1](../bugs/fixed/OK1-a-large-stream-stays-paused-on-an-idle-thread.md); within 0.7 s since its fix |
| An overloaded thread keeps its commands (P32), and reports its losses in time (P14) | the same | **missed** on starved cores, as is known |
| A desk's player follows a change of camera (P130, FD6) | ffmpeg with video and sound, at first. The second camera's clock was 30 s behind, a day ahead, or stepped by 20 s | 120 of 120 pictures each time |
| Counters and logs are the record's (P19, P20, P66, P73, P149, P152) | the port and the soak | held |
| Memory and descriptors do not grow (P38) | [the soak](#the-soak) | held |
| No input crashes an end or a relay (P58, P61) | [the fuzzers](#the-fuzzers) | held |

## Ends of a drive

A desk wrote commands with a deadline of 5 s. They were held up at a paused crane, desk, host or relay, or in a link. Meanwhile the desk or the hosts restarted, or the desk moved on or died.
The drive was then ended by a release at either host, a rival, a change to watching, or the crane's release. The kernel dated each arrival, and none was allowed after a confirmed end, or after a rival's first command.

| build | ends | confirmed | commands came afterwards |
| --- | --- | --- | --- |
| first | 234 | 153 | 2, one on each route: the desk had restarted, and the other host confirmed its release 0.7 and 1.4 s too soon |
| with PL4's fix, and more restarts and moves | 212 | 89 | 0 |
| last | 149 | 76 | 0 |

The last runs also changed a desk's route by a reload 19 times. Each later assignment took the new route (UG2).
Six of the seven later runs ended early by the rig's own faults, and their records were judged as far as they went. Two were starved, two waited for a killed desk's epoch to end, and two gave a desk an older file, which it rightly refused.

## A lying relay

Both relays of one pool were a patched build with the pool's keys. They spoiled or invented equations, spoiled or swapped sources, changed stamps, skipped what the receiver lacked, and replayed old records or another crane's. They also falsified receipts, statuses and kinds, and cut records short.
Each lie lasted 4 s, in a fresh session with four cranes.

| | the most missed under one lie, of 9,050 | with that path cut instead |
| --- | --- | --- |
| the fibre lies | 1 | |
| and the microwave is cut too: first; last | 8; 7. One more lie had 57, all beside a stall | 2; 5 |

A fourth run had short hops with receipts, and restarts during the lies. No honest relay was blamed. The first quarantine came 3 ms to 1 s after the first false equation, and for some cranes only after 3.8 s. Spoiled sources count as losses, and raise no alarm.

## Rings

C programs sent up to 40,000 short messages a second on one stream, 10,000 of video on another, and messages of up to 65,000 bytes. The programs were killed and paused, and the services killed, stopped, paused, reloaded and cut off.
Each number came once, a successor was told of all that its predecessor had not got, and a sender went on with the next number. With its limit set to 5 ms, the judge found the late messages.
At the end each stream had 100% on time in two runs, and 97.5% or more in one beside a build. On full cores, the last build lost most of the fastest streams to overload. The same seed with the cores free raised no alarm.

## Overload

| starved | outcome |
| --- | --- |
| a host, stopped for 95% of 3 s | a stream of 40,000 a second beside two light ones came back up to 10 s later. With the fix it took 0.25 to 0.7 s, and in 0.3.0 up to 0.6 s |
| a crane, or all relays, in the same way | every stream was whole within the next second |
| a host beside six busy programs | 9 to 54% of the urgent messages missed. All resumed within 173 ms, and the other hosts' cranes missed 1 of 134,000 |
| the 16 `overload-` and `stalls-` cases, beside fuzzers | hardly anything was delivered, and losses were reported up to 10 s late. 15 held their safety rules |

**`overload-new-ports` broke one:** its record ended 1.2 s after the last send, when a starved centre had not yet numbered all. The record now waits for that, for up to 30 s, and a second reader has checked the change.
That saved three of four starved runs. With still less of the cores, both 0.3.0 and this version fail it.

**A wrong guess.** In nine runs of that case, this version delivered a third as much as 0.3.0. In further pairs both collapsed alike, whenever the centre drew a crowded core.

## The soak

Seven cranes, two hosts and six relays ran for an hour, on the first build. There were 2,809,533 sends, 41,247 epochs, 3,009 processes, and 12,837 faults and commands. Every rule held.

| KiB of memory, after | 0 | 6 | 30 | 60 minutes | descriptors |
| --- | --- | --- | --- | --- | --- |
| the relays, at most | 6,180 | 6,632 | 7,024 | 7,112 | 25 to 26 |
| the host | 8,388 | 11,724 | 13,952 | 14,076 | 85 to 88 |
| its standby | 6,908 | 9,188 | 10,192 | 11,048 | 61 to 66 |
| a busy crane | 4,420 | 5,176 | 5,444 | 5,820 | 41 to 44 |

Memory rises in rare steps, by 1 to 8% in the second half. In [the earlier soaks](soak-of-an-hour.md) the radios' relays grew evenly, to 10 MB. An hour cannot show that the steps end.
The rig's rule for a sender's outcomes was brought up to date first: it now counts `passed_on`, and lets a message that is named late count as lost.

## The swarm

| build | seeds | breaches | other failures |
| --- | --- | --- | --- |
| first | 30,000 from 7710000000 | 0 | 63 |
| last | 19,500 from 7720000000, until the time ran out | 0 | 32 |

[The last such run](swarm.md#the-seeds-from-9400000000) had 48. The 63 were shrunk, but not traced. 35 report a loss late, and 33 of those keep a slow thread (Z7); the other two are 7710006528 and 7710021210.
In 13 the other streams cost an urgent one its share, where that run had about six. The rest stall, or miss too much after healing.
Of the last build's 32, 20 report a loss late, three cost an urgent stream its share, and 7720003337 raises a false alarm. They were not traced either.

## The fuzzers

None failed.

| build | targets | core-minutes | inputs |
| --- | --- | --- | --- |
| first | the five that play connections | 19 | 168,000 |
| first | `config`, `parsers`, `ring` | 11 | 15.5 million |
| fd75d566 | `decoder`, with the address sanitizer | 1 | 13,000 |
| 4ffad29f, before the relay's last two changes | the five, and `ring` | 10 | 248,000 |

## Tests that were read a second time

| change | finding |
| --- | --- |
| The overload line's unit tests | One hid OK1. Two had no successor, and now have one. The two of suspects went with their rule, so nothing keeps a runaway crane from being tried on one lucky measurement (L3). One step may come 50 ms later, under another load |
| FD6 and VW4 | Sound. Each stream finds its own offset, so a step of about a second can move one of a camera's streams and not the other. That was not played |
| Eleven tests that had races | As strict, but for three. A service may write any file of its state directory, as its unit allows. The burst for a group leaves the wait for a core out of its time limit. A rotation allows a second epoch of video if a stall may have come |
| The desks' judges and set-up, with PL4 | Stricter than before. They excuse a command after a release only if it is overdue and named late |
| The judge of `storm` | It accepts only the numbers that a `lost_after_end` line names. These clients get no frame for those, so only the log tells them. The failed run's record was not read again |

## Not checked

- The 99.9% in a cut and the driver's 40 ms at full size, which [the port's runs](the-port-at-0.4.md) measure. No port here had over 48 cranes.
- The soak, the fuzzers, FD6 and the disks' cases on the last build. Its rings had the C library of a596d860.
- A lying end or desk on real processes, real radios, a real suspension, and ARM64.
- The API over TLS, fleets and keys, surveys, packages, GStreamer and Python, which only the project's own tests play.
