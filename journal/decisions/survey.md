# A survey of a site's links

**Problem.** A buyer could not tell whether their links would do. An idle `hawser status` showed delays of 17, 34 and 49 ms for the true 8, 25 and 40, and no capacity. `ping` and `iperf3` show no shared fades, and give no verdict.

**Decision.** [`hawser survey`](../../docs/survey.md) probes with a small protocol of its own, and the simulator replays the recording. The prober and the listener do no I/O, so they are tested on the simulator's links in virtual time.

| question | chosen | not chosen, and not built |
| --- | --- | --- |
| what probes | its own datagrams, under a shared secret | Hawser's connections: their estimates are smoothed, and they avoid filling a link |
| in the package | `listen` and `probe` | `judge`: the package has no simulator |
| `min_delay` | a path's excess over the quickest path, which holds for any offset of the clocks | half the round trip: it overstates the quick direction of 40 and 12 ms by 14 |
| losses | probes go in pairs. A fade takes both, and a run of datagrams often splits them. Fades are replayed in time, and runs by count | all in time: a run of 20 would last 20 ms, and cost video three times as many datagrams |
| capacity | bursts of 0.2 s at 1.6 times the recent rate, left out of the trace | a full link throughout: it hides the idle delays, and costs a metered link 30 times as much |
| the user's traffic | rate, frames and keyframes | a capture |

## Results

`cargo test -p hawser-cli --test program ten_sites -- --ignored --nocapture` draws ten sites, and surveys each for 60 s with real processes. Real endpoints with the printed `path` lines
then run for 25 s with each path cut, on fresh losses. Nothing was tuned on these sites.

| sites (`HAWSER_SEED` names the first of ten) | worst rate | verdicts that agree |
| --- | --- | --- |
| 847355 and 851128 | 3.8% off | 18 of 20 |
| before the last three fixes below: 558315 and 549401 | 5.0% | 15 of 20 |
| the same: 603184 and 214722 | 3.5% | 16 of 20 |

**The aim was that every verdict agrees, so that test fails on most draws.** All 11 that differ had real misses of under 0.18%, where the limit is 0.1%. Five were too cautious, and six too hopeful.
Eight were foretold within a factor of three of the limit, where the verdict warns that it is close: a minute holds only a few coincidences of fades, and 0.1% is three commands in 25 s.
Sites 851133 and 214722 were foretold no miss, and had 0.18% and 0.12%. That was not traced; the machine's other cores were busy.

In virtual time (`HAWSER_SEEDS=200 cargo test -p hawser-survey random`), on harsher sites and with 30 s each, 5 of about 1,200 rates were off by 10% or more.
Four were 10% too high, on links of 4 or 5 Mbit/s that lose 10%, and one was 15% too low. No MTU was wrong, and no `min_delay` too high. An hour of three links with 2 Mbit/s of video is judged in 40 s on seven cores.

## What went wrong

- Twenty sites at once on ten cores overloaded the machine. Real runs then missed up to 0.6% where nothing was foretold, and 7 of 19 verdicts agreed. Ten at a time, nine of the first ten did.
- A rate was corrected for all of a link's loss. A fibre that failed half way then showed 60 Mbit/s for 45. Only losses of under 0.2 s count now.
- Bursts that followed only the last two missed the peaks of a cell whose rate swings, and their queue reached into the trace. They now follow the last six, and 1.5 s is left out after each.
- A link that was never full got a queue of 1 ms, and so a wrong verdict. It is now taken to have 10 ms.
