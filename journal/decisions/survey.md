# A survey of a site's links

**Problem.** A buyer could not tell whether their links would do. An idle `hawser status` showed delays of 17, 34 and 49 ms for the true 8, 25 and 40, and no capacity. `ping` and `iperf3` show no shared fades, and give no verdict.

**Decision.** [`hawser survey`](../../docs/survey.md) probes with a small protocol of its own, and the simulator replays the recording. The prober and the listener do no I/O, so they are tested on the simulator's links in virtual time.

| question | chosen | not chosen, and not built |
| --- | --- | --- |
| what probes | its own datagrams, under a shared secret | Hawser's connections: their estimates are smoothed, and they avoid filling a link |
| in the package | `listen` and `probe` | `judge`: the package has no simulator |
| `min_delay` | a path's excess over the quickest path, which holds for any offset of the clocks | half the round trip: it overstates the quick direction of 40 and 12 ms by 14 |
| losses | probes go in pairs. A fade takes both, and a run of datagrams often splits them. Fades are replayed in time, and runs by count | all in time: a run of 20 would last 20 ms, and cost video three times as many datagrams |
| capacity | bursts of 0.2 s at 1.6 times the recent rate | a full link throughout: it hides the idle delays, and costs a metered link 30 times as much |
| the user's traffic | rate, frames and keyframes | a capture |

## Fades in a burst

At first the trace left out 1.5 s from each burst's start, which is a quarter of the time. A blackout of 3 s was then recorded as 1.5 s.
Now it leaves out nothing. From a burst's start until the delay is back to what it was, the trace gets the usual delay, and keeps only what a silence of 20 ms has lost or held back.

I first took 20 ms without a steady probe for such a silence. But at 10 Mbit/s with a queue of 4 ms, the burst fell into step with the probes and crowded them out for longer.
So a datagram of the burst now stands in when no steady one has come for 4 ms.

## Results

`cargo test -p hawser-cli --test program ten_sites -- --ignored --nocapture` draws ten sites, and surveys each for 60 s with real processes. Real endpoints with the printed `path` lines
then run for 25 s with each path cut, on fresh losses. Nothing was tuned on these sites.

That test measures rates in real time, so CI runs it as two others on the same seeds. In virtual time, `no_verdict_on_ten_sites_is_wrong_and_most_get_one` demands the same rates, MTUs, claims and verdicts, with at most four of the ten untold.
It judges the saved recording, and runs for 600 s with the printed lines. On real processes, `ten_sites_get_no_false_claim_and_lines_with_which_real_endpoints_connect` checks what no load can change.
`scripts/test` also runs its first half alone, as `ten_sites_get_their_rates_and_mtus`, with the same seeds and limits.

Its comparison of verdicts with real runs stays out of CI, since no seed fixes which fades meet which messages. On four saturated cores it failed at site 106447, which fitted with 0.014% foretold, and missed 0.224%.
Played by itself, that site was too close to tell with 0.052% foretold, and missed 0.037%. In that failed run every rate was within 5.1%, and the seven other verdicts that were given agreed.

| sites (`HAWSER_SEED` names the first of ten) | worst rate | verdicts that agree |
| --- | --- | --- |
| 106439 and 811865 | 3.3% | 16 of 20 |
| before fades in a burst were recorded: 847355 and 851128 | 3.8% off | 18 of 20 |
| before the last three fixes below: 558315 and 549401 | 5.0% | 15 of 20 |
| the same: 603184 and 214722 | 3.5% | 16 of 20 |

**The aim was that every verdict agrees. It is missed, and that test failed on most draws while there were only two verdicts.** In the first row, the verdict warned that it was close at 8 sites, and the four that differ are among those.
They were foretold 0.068, 0.084, 0.106 and 0.107%, and had 0.204, 0.162, 0 and 0.052%, where the limit is 0.1%. Of the 11 that differ in the other rows, eight had that warning.
Sites 851133 and 214722 were foretold no miss, and had 0.18% and 0.12%.

**The cause is that a site's runs do not agree with each other.** Misses come from fades that coincide, 25 s hold only a few of those, and 0.1% is three commands.
In virtual time, 70 such sites were each surveyed for 60 s, and then simulated six times for 25 s on their true links, with the fibre or the 5G cut. At 28 of them, the six runs fell on both sides of the limit.

| the verdict comes from | runs that agree with it |
| --- | --- |
| the recording, as now | 87.9% |
| the mean of four replays, three with the paths shifted against each other | 87.4% |
| the worse of those two | 86.4% |
| the majority of the six runs themselves, which no verdict can beat | 90.7% |

So even a perfect survey would agree at all of 20 sites in about one draw of seven. I had expected the shifts to help, since they give more coincidences.
Nor does more time remove the sites that lie at the limit: with ten minutes each of survey and simulated run, 18 of 21 fresh sites agreed, and both figures of the other three were between 0.075 and 0.137%.
The trial is `tests/sites/exp.rs` in f0de1945, "Record a survey's fades in its bursts too".

In virtual time (`HAWSER_SEEDS=200 cargo test -p hawser-survey random`), on harsher sites and with 30 s each, 4 of about 1,200 rates were off by 10% or more.
Three were 10% too high, on links of 4 or 5 Mbit/s that lose 10%, and one was 16% too low. No MTU was wrong, and no `min_delay` too high. An hour of three links with 2 Mbit/s of video is judged in 40 s on seven cores.

## A verdict that can say "cannot tell"

The results above show that no verdict of two kinds can always be right. So there is a third, and each trial has a range.

- Misses come in events, so the variance of their share is taken as the sum of the squares of each slot's share. The range ends two standard errors above the share, and is lower by the same factor.
- A recording in which no fades met would have a range of zero. So it is also played up to five times with its paths shifted. The runs are pooled, unless the shifted ones miss too little to explain the recorded one.
- I first took the worse of the two, with no pooling. One missed command in 20 s then made a good site untold.

Twelve sites were surveyed for 60 s in virtual time, and played for 600 s on their true links. Eight got a verdict, and each was right.

| the other four | one replay | range | long run |
| --- | --- | --- | --- |
| 106442 | 0.135% | 0.033 to 0.135% | 0.052% |
| 106446 | 0.180% | 0.060 to 0.183% | 0.142% |
| 106447 | 0.003% | 0.041 to 0.110% | 0.067% |
| 851133 | 0.040% | 0.034 to 0.120% | 0.062% |

The long run was above the range at two sites: 0.050% for up to 0.041%, and 0.004% for none. So the range is an estimate, and is printed as "likely".
This test is in CI. Its twin on real processes is not: it needs ten idle cores, and twenty sites at once showed what a busy machine does to it.

## What went wrong

- Twenty sites at once on ten cores overloaded the machine. Real runs then missed up to 0.6% where nothing was foretold, and 7 of 19 verdicts agreed. Ten at a time, nine of the first ten did.
- A rate was corrected for all of a link's loss. A fibre that failed half way then showed 60 Mbit/s for 45. Only losses of under 0.2 s count now.
- Bursts that followed only the last two missed the peaks of a cell whose rate swings, and their queue reached into the trace. They now follow the last six, and 1.5 s is left out after each.
- A link that was never full got a queue of 1 ms, and so a wrong verdict. It is now taken to have 10 ms.
