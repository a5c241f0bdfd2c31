# D1. A connection that a stall has deferred never catches up

Status: fixed in part

**How it showed** (at 2b92335). On a thread that is three quarters full, stalls of 30 ms cost 1.11%, though they make no message late on the fibre. Stalls of 10 ms in every 40 give 424 late loss reports.
On real processes, 32 cranes on one thread missed up to 27% with those stalls, and 16 cranes missed nothing.

**Cause.** A deferred connection gets 150 µs in a turn (`endpoint/turn.rs`), while the others may use 1.15 ms (`fair_queue.rs`). In long turns an honest one needs more.
So its queue grows without end, with its marks in it, and it is then paused as starved.

**Fix.** A deferred connection's slice is as long as any other's. While most connections are deferred, each slice also counts the age of its oldest input as the thread's wait.
Before, a turn whose slices only delivered showed no wait, and that hid a queue of 57 ms.

A stall also made the senders send more, in two ways (`connection/path/estimator.rs`):

- The long report after a stall often has one stray loss. That marked the fibre as flapping, so the radios kept the rate for a cut for two seconds: a third of the time, in the first test.
  A report must now lack over a tenth of its packets.
- While the receiver caught up, the paths went between *active* and *suspect* every few milliseconds. A report that first names a packet which had arrived before the previous report proves such a backlog.
  The next report is now expected that much later. Nothing changes on the wire.

| stalls of 30 ms in every 300 | missed | wire ratio (2.89 with no stalls) |
| --- | --- | --- |
| before | 1.1 and 1.5% | 3.7 and 3.6 |
| the slice alone | 0 | 3.7 |
| all of it | 0 and 0.02% | 3.1 |

**Tests.** `a_deferred_connection_catches_up_after_a_stall` and `a_deferred_connection_reports_its_losses_in_time` fail without the slice.
`a_receivers_short_stalls_hardly_make_its_senders_send_more` fails without either rule of the estimator. `a_peer_that_claims_false_losses_does_not_keep_its_neighbours_paused` failed without the age of the oldest input.

On real processes the machine was far too busy to judge timing: see [D2](bug-D2-passing-stall-pauses-streams.md).

**Cost.** While a receiver is behind, a real cut is noticed later by its backlog. A cut that takes under a tenth of one report's packets no longer counts as a flap. 160 port days from seed 8,830,000 missed 0.0008% at a wire ratio of 3.07, and 2b92335 missed the same at 3.08.
Of 1,000 runs of the swarm from seed 883,000,000 one failed, and that fails at 2b92335 too.

**Left.** During the silence itself, a sender still cannot tell a stall from a cut. A stall of 80 ms also overflows the sockets, which the senders take for loss: the ratio is then still 3.7.
To mend that, a report must say what the receiver has dropped itself. Stalls of 10 ms in every 40 leave a thread that was 75% busy no room at all, so it pauses streams, and misses 3 to 15%.

**Tried.** Not raising the ratios for suspect paths at all took the 3.7 only to 3.4, since the false flap was most of it. Remembering the backlog for several reports did not help.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

**The first case on real processes still fails,** so this is fixed only in part. `stall-lab.py receiver 32 10 20 200` missed 4.8% and paused streams, against 1.2% at 2b92335, in one run each. No loss was reported late. The runs are in [the record](promise-checks.md#2027-01-05-stalls-and-overloads-at-6e9d903).
That machine was noisy. But the simulator has a case too: 13 cranes fill 70% of a thread, and with those stalls they miss 1.3%, against 5.1% at 2b92335. Twelve miss nothing.
Expected to fail: `a_busy_receiver_misses_nothing_in_frequent_short_stalls`.

A cut of the fibre before, in and after a stall of 30 ms cost ten cranes 0.89, 1.09 and 0.91%, against 0.86, 1.11 and 1.01% at 2b92335. So the later notice of a cut showed no cost. Not tried: a peer that lies about its backlog.

**Second reading of the changed tests: as strict as before.** Each `known_bug` wrapper that went from `stalls.rs` left the same assertion, scenario and seed. The file of S3 moved unchanged, and must now pass.
`TestEnd::poll_transmit` no longer goes through `feed`, but transmits as before, and no assertion changed.

## A bug that the fix brought in

**How it showed.** Seed 991300227 of the swarm stalled for 501 ms, and its shrunk scenario for 527 ms. The limit is 500. A receiver of a higher generation got the stream after 536 ms, and after 225 ms at 2b92335.

**Cause.** The rule of the backlog took an old arrival for a new one. Every report about a cut path names the last packet that arrived, and gives its age in units of 16 µs.
When the rounding made that packet seem 2 µs later than before, its whole age counted as a backlog: 329 ms here. So the sender trusted a path that had been taken from its receiver, and sent no initiation on it.
No rival is needed for the mistake. It could delay the notice of any cut, by at most the deadline, and the same run had false backlogs of 4 to 29 ms.

**Fix.** A report shows a backlog only if its newest arrival is later than the last known one by more than that unit. Nothing changes on the wire.

**Tests.** `found/D1-cut-taken-for-a-backlog-seed-991300227.toml`, which is the shrunk scenario, and `a_cut_paths_last_arrival_shows_no_backlog_however_it_is_rounded`. Both fail without the fix.
The first case now passes, and so do 1,000 runs of the swarm from seed 991,500,000. 40 port days from seed 9,914,000 miss 0.0006% at a wire ratio of 2.93, as before. The table above was measured before this fix.

**Left.** A report that also names a new packet can still show a short false backlog: [S13](bug-S13-false-backlog-delays-a-failover.md).

Another engineer read f9645b3a and found no fault in it. Nobody has attacked it by running.
