# An outside check of the desks' tunnel, overload and the view

A model that wrote none of that code recorded what applications sent and got, on real processes, on three cores of a busy machine. The links had no delay and no loss, so it judged safety and progress, and no rate. Its scripts are not in the project.

## The desks' tunnel

Two cranes with a PLC each, two desks on each route, a watcher, a host, its standby and two relays each had a network namespace. Every desk wrote all the time on twelve TCP and UDP sockets, and kept those that were refused. The PLCs' kernels dated each arrival.
Two threads gave commands. Two others killed, stopped, paused, reloaded and drained nodes, emptied their disks, took cranes, and cut links one way. The tunnel's deadline was 60 ms, 1 s or 2 s.

At 17555e45 and just after, 13 runs had 753,000 sends, of which 450,000 reached a PLC, with 1,550 commands and 706 faults.

| promise | outcome |
| --- | --- |
| Nothing from a watcher, or from a desk after a confirmed release or change | held in those runs. **Broken** in a directed case, and fixed: PL2 |
| A socket reaches one crane, and hears only that | the same: PL1 and PL3 |
| One driver: no socket delivers again once another desk's has | held |
| TCP in order; UDP at most once, and within the deadline | held |
| After the faults each desk reaches its PLC, and nothing has crashed | held |
| A PLC's connections are reset at a change | 6 were left open, in two runs. Each time their desk had been writing when that crane was killed, and a dead crane sends no reset |

The judge was wrong once. It had sorted a TCP connection's bytes by the kernel's stamps, which need not rise. It now takes them as they were read. It caught all six lies that were planted in a record.
Like the project's own judges, it lets a packet reach a desk's former crane within the deadline, after the desk has got another. With a deadline of 5 s and that crane paused for 2 s, a direct desk's did. The release that followed the change was rightly `unconfirmed`, on both routes. [PL4](../bugs/fixed/PL4-a-release-asks-only-the-present-crane.md) with a restart or two hosts was not played.

## Two leads

- **The lab's breaches with spares** were the judge's: [LR2](../bugs/fixed/LR2-the-lab-misjudges-an-early-takeover.md). All three kinds were reproduced, and are gone.
- **"No number at the recorder" in `gaps.py`** came in one of six runs of 16 cranes on one core. `desk watch` had succeeded while the desk had given the crane up: [DT1](../bugs/fixed/DT1-an-assignment-succeeds-and-its-desk-has-no-crane.md). That recorder lacked all 9,416 numbers. The first sighting lacked 408 and left no record, so it may have had another cause.

Since that fix, a desk goes on sending while its host stalls in the middle of an assignment. A host was paused for 3 s at 28 moments of one. 19 of those commands failed, and none of them let a message through.

## Overload

A debug build of 1767e288 had stalls of 3 to 30 ms for a quarter of 8 s, and then one of 300 ms and one of 2 s.

| stalled | messages | with no number, or silently late | missed over 60 ms from a stall | alarms | back after the long ones |
| --- | --- | --- | --- | --- | --- |
| a host (three runs), all cranes or all relays, with room | 537,000 | 0 | 0 | 0 | 35 ms |
| a host, with the whole rig on one full core | 370,000 | 0 | 18% | 63 | 1.4 s |

On the full core, 6,943 losses were reported over 100 ms after their deadline. [OG8](../bugs/open/OG8-a-paused-hosts-cranes-return-slowly.md)'s rig on crowded cores still had a median gap of 0.4 to 0.5 s in 30 pauses, and a worst of 1.1 s.

The tests that the new rule replaced or recorded anew were read, and are at least as strict. They were not mutated.

## The view

`status --fleet` was compared with what the applications got, in 16 faults on both routes. No row was `ok` while a desk that had the crane got nothing. 22 odd names and four odd files were taken or refused rightly, but for an empty list.

| kinder than the truth | state |
| --- | --- |
| With no application at the crane, its control is only `lossy` | [VW2](../bugs/open/VW2-the-view-does-not-name-a-missing-application.md) |
| A desk that restarts has no crane, and no cause says so | the same |
| `explain` left out all but its last 20 lines, and did not say so | fixed |
| `explain` succeeded when no machine answered, and `status` on an empty list | fixed |

The faults followed each other within the minute that `lossy` remembers, so the exit code was 1 throughout and shows nothing, and `lossy` may have hidden an `ok`. `top` itself was not run.

## The packet path

The `unsafe` that is new since 0.3.0 was read: the cipher's kernels, the prefetches, the huge pages and four system calls. Nothing unsound was found.

## Again, at 1a54da7a

That is the last commit but for two fixes of overload, one at ends and one at relays, which were not played.

| check | outcome |
| --- | --- |
| the tunnel: four runs, with 235,000 sends, 467 commands and 239 faults | held |
| PL1 to PL3, on both routes | held |
| a host paused at ten moments of an assignment | six failed, and let nothing through |
| stalls of a host, and of all relays, with room: 123,000 messages | as above |
| the view's 16 faults; an early takeover in the lab | as above; no breach |
| eight fuzz targets for a core-minute each, all but `decoder` | no failure in 4.5 million inputs. The five that play connections had 56,000 of those |
| 600 fresh seeds of the swarm, from 920000 | no breach. **920423 and 920515 report losses late, and both pass at 73dcd05f.** Each has a slow relay. A build with the relay's fix passed the first, and still failed the second |

Of 150 seeds from 910000 at 1767e288, 910100 reported losses late, as it did before the new rule.

**Not played:** lossy or long links, video at full rate beside the tunnel, a desk behind a NAT, RTSP, a relay that is overloaded alone, and any port of more than 50 cranes.
