# S8. Losses are reported late on a last path that is too slow

Status: fixed in part

**How it shows.** The last radio is configured at 40 Mbit/s and swings between 33 and 11: 210 reports are late, by up to 40 ms. At a session's start it happens with an eighth to a half of the rate. Under `copies`, with 14 of 40 Mbit/s, 11,978 of 16,034 messages are reported late.

**Cause.** Marks wait behind our own data in the link's queue, which the sender learns of a round trip later. The first window applies only to a path that is alone (`connection/path/mod.rs`).

**Fix.** Under `copies` the congestion controller did not run at all. It now runs under every policy. In `found/S8-copies-fill-the-queue.toml` no report is late, and 79% of the messages are on time in place of 25%. The checker no longer excuses `copies` on a slow hop.

**Cost.** `copies` no longer keeps to the configured rate on a congested link. So it is a stronger baseline: the figures for it in `docs/performance.md`, K8 and K9 are from before, and `hawser sim --against-copies` may list more networks. That was not measured.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## The second fix

`connection/path/bottleneck.rs` predicts each path's queue, from the newest reported packet and all that was sent after it. The model assumes a ninth of the configured rate, raises that with what arrives, and lowers it at once when a queue grows.
`queue_limit.rs` sends no data of any priority while that queue would make a mark late. Until a link has been full, a path that messages need is trusted, if another can carry the marks.

| runs with a late report | 05bc39f0 | with the fix |
| --- | --- | --- |
| 150 slow radios behind a cut | 46, with 35,538 reports | 12, with 3,821 |
| 150 only paths that start with as little as a ninth of their rate | 8, with 2,311 | none |
| 150 radios that swing | 5, with 1,152 | 2, with 728 |
| 150 paths of 0.04 to 0.25 Mbit/s (S9) | 18, with 173 | 8, with 67 |
| 29 known seeds of the swarm | 23 | 12 |

**It was left out once,** because seed 294 of the swarm stalled with it. That stall is [S7](S7-short-queue-is-never-seen.md): 05bc39f0 stalls on 6 of 12 seeds of the same scenario. With 294 itself, a long path with a deep queue happened to save the messages.
The model held that path back. Its limit was at most 80 ms, under a deadline of 617, and a jitter of 26 ms could pass for a queue. Now the limit follows the deadline, and a wait of under a quarter of the slack lowers no rate.

**Tests.** `found/S8-first-queue-*`, `found/S9-*`, and the model's unit tests.

**Cost.** A spare path needs a few round trips to reach its rate. `open/k9-network-901043.toml` misses 0.46% in place of 0.31%, and the other files of K8 and K9 are within 0.02 points.
With four streams on each of the 11 recorded radios, five missed less and five more, by at most 14%. That was before the last changes to S7's limit.

**Other runs,** with the fixes of S7 and S15. 1,000 port days from 1,410,000,000 miss 0.0005% with and without them. 3,000 runs of the swarm from 1,430,000,000 have no stall and no late report.
Three of them fail in other ways. 1430000073 fails at 05bc39f0 too. 1430000018 and 1430001917 do not: see the last section.

| video missed on real processes | 05bc39f0, release build | with the fix, debug build |
| --- | --- | --- |
| `cut-fibre` | 0.0008%, 0.0042% | 0.0017%, 0.0017% |
| `stalls-sending` | 0.20%, 0.0015% | 0.34%, 0.021%, 0.20% |

The first run of each with the fix was of a draft. Only the first pair of `cut-fibre` had good timing. In `stalls-sending` the checker itself stalled more often beside the fix, so **those runs do not show whether it costs anything.**

**Left,** and expected to fail: `open/S8-*`.

- A sudden fall. In `S8-last-radio-slows-down.toml` the radio falls from 33 to 11 Mbit/s at once, and what was already sent takes 200 ms to drain. Only a sender that always leaves the radio half idle could prevent that.
- A trusted path that is far too slow overflows for one round trip. That shows if the other path fails just then, or is itself too full for the marks.
  The trust now ends when the other path's report is overdue, and not when that path is down. Over 60 phases of `S8-first-queue-seed-770019683.toml` the mean fell from 245 late reports to 28, and the worst from 622 to 234.
- With no `rate`, a ninth of the ceiling is still far too much. A first window of a fixed size would mend that, and would hold back every fast stream at its start. It was not tried.

**Tried.** The first window on every path mended three of six files, and cost `busy-host` and `jitter-spells` 7 to 11% more misses. To trust no path cost the networks of K9 up to five times their misses. To trust all mended one file of four.
To ignore waits of up to half the slack left 17 of the slow radios late.

## The attack

A separate review only covered the first fix. The checker lost its excuse for `copies`, so it is stricter than before.
The figures for `copies` in `docs/performance.md` were not measured again. They are of 0789c85, or of d8b6d78 for the recorded radios, and the page now says that they are older than this fix. Those of K8 and K9 are of 2b92335.

## The attack on the second fix

**A flood could hold commands back.** The limit was the same for all priorities. So at a session's start an upload filled the predicted queue, and the first commands were lost behind it.
Now lower priorities stop 20 ms sooner. Test: `found/S8-flood-holds-commands-back-seed-1430000018.toml`. Of 16 other seeds of its shrunk form, two failed and none does now. The same holds with an upload of normal priority.
Seed 1430001917 was [S7's limit](S7-short-queue-is-never-seen.md).

**Stalls and jitter cost nothing more in the simulator.** Each row is 60 days of 8 s on the port's paths, with the fibre cut. 70c34360 has the second fix, and not the mends above.

| video messages missed | 05bc39f0 | 70c34360 |
| --- | --- | --- |
| the sender pauses for 10 to 100 ms, about once a second | 90 | 88 |
| the receiver does | 40 | 44 |
| one relay does, for up to 60 ms | 553 | 622 |
| all relays do, for up to 40 ms | 3,817 | 3,839 |
| a thread is preempted for up to 18 ms | 480 | 434 |
| jitter of up to 12 ms | 448 | 453 |
| spells of more jitter, 120 days | 3,117 | 3,095 |
| spells of heavy loss, 120 days | 925 | 920 |
| dips of a path's rate, 120 days | 9,805 | **17,403** |

Only the last difference is beyond noise. Most of it was S7's limit, and is mended. **The limit on the queue still costs something there:** with the mends, 240 such days miss 20,036 messages of video against 18,785, and 80 commands against 60.
With the mends, 1,000 port days from 1,470,000,000 miss 0.0003%, as at 05bc39f0, and 2,000 runs of the swarm from that seed pass. 11 of the 150 slow radios report late.

| video missed on real processes, release builds in pairs | 05bc39f0 | 70c34360 |
| --- | --- | --- |
| `stalls-sending` | 0.033%, 0.0006% | 0.0055%, 0.0018% |
| `cut-fibre`, both directions | 0.0094%, 0.0015% | 0.017%, 0.0054% |
| `relay-faults`, both directions | none | 0.0011% |

No promise was broken. The checker's timing was spoiled in all of these runs but one, so they rule out only a large cost. Not tried: recorded radios, and the mends on real processes.

## A last reading

Another review covered the room for the highest priority, and played 16 seeds of 5 s for each case. The wait saturates at zero, so an empty queue still takes a lower priority. No loss was reported late.

**It has a cost at a session's start on a single path.** Video that shares its direction with a stream of high priority, however light, misses 5 to 9 more messages. In the two cases checked, none missed after the first second.

| video missed in 16 starts, beside 50 short messages a second of high priority | 05bc39f0 | before the room | with it |
| --- | --- | --- | --- |
| microwave alone, 1,000 messages a second | 36 | 58 | 175 |
| the same with 2,000 | 1,414 | 1,445 | 1,589 |
| 5G alone, 2,000 | 97 | 134 | 220 |

With no such stream, or with two or three paths, the misses did not rise. On links far slower than configured they went both ways. The room is worth that cost, since it keeps commands whole.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| The only working path falls to under half of what is sent on it, or has far less than its `rate` | Losses are reported late until its queue has drained | Set the true `rate` |
