# O9. An overloaded receiver loses commands of high priority, and reports losses late

Status: fixed in part

**How it showed** (at 2b92335). On real processes 2.8% of the commands missed, and 27% of one crane's. 305 losses were reported late, by up to 272 ms. In the test, a receiver with half of its core misses 1.7% of the commands.
That run reports in time; the second test of D1 shows the late reports.

**Cause.** Commands wait behind bulk in the sockets, and miss once that wait passes 50 ms. The thread got there again and again, since it kept relapsing ([D6](../fixed/D6-overloaded-receiver-keeps-nothing-whole.md)).
And a pause had no effect for a round trip plus the backlog, while the wait went on growing. The late reports were [D1](D1-deferred-connection-never-catches-up.md).

**Fix.** Those two, and a receiver no longer decodes a stream that it has paused (`connection/receive.rs`). Its packets are still authenticated and counted as arrived, so its sender sees no loss on the paths.
In the first test, five seeds of six now miss no command, and one misses 0.11%. They missed 1.7 and 0.7%.

**Tests.** `an_overloaded_receiver_keeps_the_commands_of_high_priority`. `a_receiver_keeps_the_commands_from_the_start_of_an_overload` fails without the new rule. It has little margin: other seeds miss up to 0.5%.

**Real processes.** The outside check's `overload-receiving` was played once, beside the code before these fixes, on a machine with over twice as many busy threads as cores. So this shows only a direction.
Commands missed 3.6% against 38%, and 29,000 losses were reported late against 603,000. No video was whole in either, and safety held.
**After the peak it was worse:** 40% of the commands and 72% of the video missed, against 13 and 38%. The checker itself stalled more in that run. It must be played again on idle cores.

**Cost.** The messages of a paused stream that were already on their way are lost too.

**Left by that fix.** Commands still share the sockets' queues with bulk. In the first 2 s at twice its capacity, a receiver misses 3% of them, nearly all in the first 0.3 s. At four times, it misses a third in 1.5 s, and reports a few losses late.

**Tried.**

| rule | outcome |
| --- | --- |
| Never shed a slow stream's packets | no difference |
| A full thread sheds after 30 ms, and not 50 | no command missed from 0.3 s on. But senders take it for loss, and with half a core some seeds kept nothing whole |
| A full thread counts bulk that has waited 30 ms, and does not decode it | 15% missed in place of 34% at four times its capacity; no better at twice, and fewer streams whole |

A separate queue for a deferred connection's urgent packets was not tried. They share the path's packet numbers with the bulk, which would then count as lost. And in these runs the queue was in the sockets.
A cure needs a socket or a trunk of their own for urgent streams and control packets, or reports that tell the receiver's own drops from the path's.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

`overload-receiving` was played four times with the fix. **Nothing was missed after the peak,** so the 40% above did not come again. In the peak the case still fails, with the fix as without.
On five cores its cranes and relays are overloaded before its centre, so it shows no gain or loss. See [the record](../../runs/promise-checks.md#2027-01-05-stalls-and-overloads-at-6e9d903).

## The second fix

It builds on [that of D1](D1-deferred-connection-never-catches-up.md#the-second-fix). Senders no longer take shedding for loss, so the receiver can shed early.

- While it cannot keep up, it drops bulk after 10 to 25 ms, repairs and low priority first. That keeps the sockets' queue short for commands and marks. What it drops counts as growth of the wait, so the pause comes as soon as before.
  This replaces the rule of 50 ms after 100 ms behind.
- While small sockets overflow on a full thread, it drops the repairs of bulk. Decoding the gaps had made them overflow again.
- A stream that used up every round of polling kept the connection's other streams from reporting their losses. On real processes those were uploads, late by up to 299 ms.
- A deferred connection sheds once its own queue is 50 ms long, since its marks wait in that queue.
- With uploads and video both paused, the thread counted each connection twice, and so had none left to share its time. Every slice was then 150 µs, and the running video was deferred.

| commands missed from the start, in the simulator | before | after |
| --- | --- | --- |
| 36 cranes, twice the capacity | 3.0% | 0 in five seeds, and 0.03% in one |
| 64 cranes | 28% | 1.8% |
| 30 cranes, with the fibre cut | 2.4% | 1.0 to 1.2% |

**Tests.** `a_receiver_keeps_the_commands_from_the_start_of_an_overload` now passes. `a_stream_that_takes_all_of_a_connections_time_does_not_delay_anothers_loss_reports` and `a_connection_whose_upload_is_paused_still_shares_the_thread` are new.
`bursts_that_overflow_small_sockets_raise_no_alarm_on_a_thread_that_has_room` fails without the second rule.
One port of `two_cranes_keep_high_priority_among_small_neighbours` no longer overloads its thread, and misses nothing. It stays, and must pause or miss nothing; a port with 80 streams in place of 60 must pause.

**Real processes,** `overload-receiving`, as in D1's table. The drafts are in the order of their runs.

| build | commands missed from 2 s on | whole videos in each second | late reports | alarm after |
| --- | --- | --- | --- | --- |
| 2b92335 | 0.66% | 0, 0, 1, 0, 0 | 2,619 | 538 ms |
| 99ec7fc5 | under 0.1% | | 12,349 | |
| first draft | 0 | 1, 0, 4, 9, 9 | 145 | 563 ms |
| with the rule for losses | 0 | 13, 3, 12, 11, 0 | 0 | 219 ms |
| with the slices mended; it holds | 0.04% | 9, 8, 8, 2, 7 | 0 | 78 ms |
| the next; it holds | 0 | 9, 13, 7, 12, 12 | 0 | 87 ms |
| with the excuse that D1 took out; it holds | 0.02% | 15, 15, 14, 2, 12 | 0 | 264 ms |

**Cost.** In the time before a pause acts, bulk that has waited 25 ms is lost, though its deadline might have allowed 50 ms or more. A receiver that shares its core pauses after 400 ms, where it took 100.

**Tried.** To shed at once beside a stream of high priority, before the load is measured, saved no more commands on six seeds, and cost video after a stall.

**Still open.** At 64 cranes, reading the datagrams alone takes more than the core, so the sockets overflow until the pauses act. With the fibre cut, a command has under 20 ms to spare on its last path.
Only a socket of their own for urgent streams would mend those, which needs a second trunk to each relay. Expected to fail: `a_receiver_keeps_the_commands_from_the_start_of_a_fourfold_overload`.

## The attack on the second fix

[D1](D1-deferred-connection-never-catches-up.md#the-attack-on-the-second-fix) has the findings, the second reading and the runs. `overload-receiving` held once with f3b750cf, and broke on a machine that stalled more. It was not attacked by other loads.

## A full receiver that falls behind again

**How it showed.** In `overload-receiving`, about one second in three had no whole video, which breaks P32.

**Cause,** from a trace of each turn. A full receiver resumes streams until it is 93 to 98% busy. This machine's cores change their speed by more than that room, so it fell behind again every second or two.
It then shed from all running streams alike, for the 200 to 400 ms until its pauses had acted.

**Fix.** It sheds last from the quarter of those streams that it would pause last (`choose_kept`). And after it has fallen behind again once, it leaves a tenth more of its time free (`RESERVE`).

**Tests.** `a_full_receiver_whose_core_slows_down_keeps_some_streams_whole`: two of 24 are whole, and none with the first rule switched off. The second rule has only a unit test, `a_receiver_that_has_relapsed_leaves_more_room`.

**Real processes.** One release build with switches, in turns, beside other work. Each row is one half of a set of pairs.

| rules | runs in which P32 held | seconds with no whole video | commands missed, of 8,017 in each run | % of video missed |
| --- | --- | --- | --- | --- |
| neither | 0 of 3 | 5 of 15 | 13, 21, 19 | 57, 45, 45 |
| the first | 2 of 3 | 1 of 15 | 5, 18, 1 | 52, 51, 51 |
| the first | 2 of 4 | 2 of 20 | 0, 6, 8, 2 | 51, 59, 56, 37 |
| both | 3 of 4 | 1 of 20 | 5, 0, 0, 0 | 44, 57, 43, 61 |

So it is better, and not cured. One earlier run with neither rule had no whole video in its last second, and missed no command.

**Cost.** On a steady core, a receiver that has fallen behind twice carries about a tenth less, while over a fifth of its load is paused.

### The attack on that fix

By a separate review, in virtual time, with 24 cranes on one thread.

**Found and fixed: the reserve kept streams paused after the load had gone (P33).** It ended only when nothing was paused, and it could be the only reason for a pause. It now holds only in a deep overload (`DEEP_SHARE`).
`a_busy_receiver_that_has_fallen_behind_twice_resumes_every_stream` fails without that. The runs on real processes above were not repeated.

| cost of the usual load, which the thread carried whole before the overload | 2.2 | 2.5 | 2.8 | 3.0 | 3.2 |
| --- | --- | --- | --- | --- | --- |
| streams that still miss in the sixth second after it, with neither rule | 0 | 0 | 0 | 1 | 3 |
| with both | 0 | 1 | 3 | 4 | 5 |
| now | 0 | 0 | 0 | 2 | 2 |

The last two columns are close to the thread's capacity, and it resumes streams only up to 93% of that.

**Commands lose nothing by the kept streams.** With a core 6.8, 10 and 14 times slower for a second, 0, 65 and 669 of 1,200 were lost, and 0, 99 and 720 with neither rule.
**A hostile crane,** by reading only: it can be kept if it sends little. That lets its packets wait as long as those of high priority, which it could claim anyway. As it sends more, it loses that place.

## A last reading

Another review covered `DEEP_SHARE`, ran nothing, and found no fault. Once the caution has passed, a thread with the reserve runs at 83%, so only a load that does not fit can keep over a fifth paused.
The changed fixture keeps its three assertions. A relapse with less than a fifth paused now has no reserve, which has not been played on real processes.

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
At four times its capacity, a receiver keeps every command from 300 ms on. Over the first 0.8 s it still misses 7 to 8%. A shorter patience gave 7% too: reading alone takes more than the core until the senders have stopped.

## A trace of the fourfold overload

The sockets overflow 30 ms after the start. The first step comes at 110 ms, the second at 200, and the overflow ends at 220. Until then the thread only reads and sheds, at 240,000 records a second.
A pause takes a round trip, so even a step in the first window would come after the sockets are full. Commands need a socket of their own, and there was no time for that.

[The README](../../../README.md#known-issues) lists it.

## With measured room

[The new rule](../../decisions/measured-room.md) follows the slack, and shortens the batches behind a queue. On real processes with the fibre cut, commands still miss over 0.1% in most runs.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A receiver gets four times its capacity, or twice with the quickest path cut | It loses urgent commands too for about 0.3 s | Size it for its peak |
