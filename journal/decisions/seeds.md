# Tests that do not depend on one seed

[The manual](../../crates/hawser-sim/README.md#seeds) has the rule, and `hawser-testkit/src/seeds.rs` its code. Unless said otherwise, the figures here are of a4f87b33.
[A comparison with a record](comparison.md) has since replaced the ceilings.

## The problem

Each scenario file and each test of a thread was played on one seed. On seeds 8801 and 8802, ten of the 253 passing files failed, and one missed 3.7% where 0.1% is allowed. Four of the 56 tests of `stalls.rs` failed on one other seed.
So a change that only shifts the random numbers broke several tests, and nobody could tell that from a regression. An expected failure could get worse without end, and broke the tests when it passed by luck.

## What was measured

The common seeds, 8801 to 8807, were fixed before any further run. They begin with the two on which files were known to fail.
All 288 files were played on the eight seeds, and the 253 that take under 4 s on up to 67: 15,000 runs. `stalls.rs` and `idle_peers.rs` were played on 20 seeds. **No run broke safety.**

The failures were of three kinds.

- **Noise around a good mean.** `jitter-spells`, `shared-radios` and others miss by a hair on one seed in eight. The mean of eight keeps the limit.
- **A fix that holds mainly on its own seed.** These are open bugs now: [K14](../bugs/open/K14-fixes-that-hold-on-most-seeds.md), [D13](../bugs/open/D13-overload-rules-depend-on-the-seed.md), [X8](../bugs/fixed/X8-stream-returns-to-a-liar.md), and the table below.
- **Rare events.** Five files broke a limit that is no share on exactly one seed of 66. Each was another file, so more such files must be unseen.

| bug | file or test | figure | limit | seeds that break it | worst |
| --- | --- | --- | --- | --- | --- |
| S7 | `S7-video-is-paced-at-the-links-rate` | on time | 99.9% | 38 of 66 | 82.3% |
| S7 | `S7-long-messages-under-copies` | stall | 500 ms | 11 of 66 | 3,289 ms |
| S7 | `S7-limit-that-is-not-filled` | further misses after healing | none | 5 of 66 | 23 |
| S8 | `S8-first-queue-seed-401358191` | losses reported late | none | 8 of 66 | 135 |
| S8 | `ecn_marks_from_either_hop…`, each of its four cases | losses reported late | none | 13 to 22 of 48 | 46 |
| S11 | `S11-only-copy` | further misses after healing | none | 4 of 66 | 19 |
| S15 | `S15-upload-with-no-rate-on-a-short-queue` | on time | 99.9% | 40 of 67 | 99.07% |
| K10 | `k10-fades-of-20-ms` | on time | 99.9% | 1 of 8 | 99.87% |
| K13 | `k13-longer-loss-under-a-budget` | on time | 99.9% | 38 of 66 | 99.15% |

## The options

**Every limit on every seed.** 19 passing files then fail on the eight seeds, five of them congestion files that miss by a hair. It is eight times as sensitive to a shift as one seed is.

**Shares by their mean, and every other limit on every seed.** This was built first, on the wrong guess that stalls and late reports are either absent or frequent.
The five rare events say otherwise. By the Good-Turing estimate, a new seed shows one more with a chance of 5 in 66. So eight shifted seeds would break a test about every second time.

**Any one seed may break a limit.** That is less strict than before: a file from the swarm often shows its bug on its own seed alone.

**Chosen: shares by their mean, and other limits on the own seeds and all but one of the common ones.** For these limits, whatever failed before still fails, and so does what shows on two other seeds. The one exception is printed.
A rare event can still strike a test's own seed after a shift. It is then a real lapse, and `HAWSER_SEEDS=64` on both commits tells whether the change made it more frequent.

The worst seed may miss three times as much. The mean alone would allow eight times. The factor applies to the odds of a miss, since three times the misses is no limit for a share under two thirds.

**An expected failure that passes on all eight seeds** fails the test, but only if the bug shows on most seeds. `S19-pause-begins-in-congestion` shows on one seed in 22, so it would be called fixed after most shifts. Such a bug has a most number of seeds, and prints a note.

## The ceilings

A figure got a ceiling if it fails on the eight seeds, or if eight seeds drawn from all its runs fail in over 3 cases of 100. So some files have one although they pass today. Each has broken its limit on a real seed.
For those, the ceiling is looser than the old test on its one seed. `scripts/compare-scenarios` still holds them to the spread of a4f87b33.

A share's ceiling is 3.5 standard errors beyond its mean, or what lets the worst seed seen pass with two standard deviations to spare. Another figure's is 3.5 standard deviations beyond its mean, or a little beyond the worst seen.
The most number of seeds is passed by chance in about 1 case of 500. A few were then set tighter. Where an old test had a bound of its own, that is the ceiling. A ceiling of zero means that the figure already reaches its worst.

## The test of the rule

A temporary salt was mixed into every scenario's seed, the generators of the test rigs, and the protocol's entropy. That redraws every loss, which is more than most changes do.

**The tests that still had one seed** (the adversity tests, `world.rs`, the unit tests and the relay's overload) were all played with one salt. The 500 that take under half a second were played with twelve.
Seven depended on their seed. Four now use the rule. `no_lie_on_5g…` and its twin take 20 seeds in place of 4, with the same limit. Two, on a narrow path and a hidden pause, were left to the changes that replace their code.
Tests that replay the protocol's vectors need their exact entropy, and were left out. The others stay on one seed, since eight would cost five more hours of processor time.

**The tests under the rule** were played with one salt: `stalls.rs`, `idle_peers.rs` and 260 of the 288 files. `overload.rs` was not, but passed on ten seeds.
The files left out are the longest. **`busy-host` and `slow-catch-up` failed:** one seed of each missed 0.17 to 0.19%. So it was a wrong guess that they only have noise around a good mean, and they joined K14.
**Two ceilings failed too,** because their tails are longer than the sample showed:

| figure | first ceiling | with the salt | now |
| --- | --- | --- | --- |
| `k9-network-901043`, on time | 99.28% | 99.26%, with 97.8% on one seed | 99.1%, by the same formula from all 74 runs |
| late reports of a nearly full sender | 41 | 46 | 92 |

So each count that varies as much as its mean, and was seen on at most 20 seeds of a Rust test, now has twice its worst as its ceiling. These ceilings have not met a fresh salt.
A shift can still break a test now and then. Compare both commits on many seeds before you blame luck.

## The first real shift

[The MTU of each hop](mtu-of-each-hop.md) and [the clock's second check](checking-deliveries-again.md) broke these tests. Each was compared on the seeds from 8801 on. Only two were luck.

| test and figure | seeds | a4f87b33 | after | cause |
| --- | --- | --- | --- | --- |
| `S8-last-radio-slows-down`: runs above the ceiling of 140 | 1,000 | 4, at most 300 | 2, at most 172 | luck. The next shift made it pass, so the ceiling stays |
| `no-feedback` under `lean`: missed | 30 | 36 ± 5 | 35 ± 5 | luck. It passes again too |
| `S17-the-same-at-normal-priority`: commands missed | 32 | 529 ± 38 | 813 ± 32 | below. With the fix, 352 ± 11 |
| idle peers in their first seconds (D10): on time | 6 | 28% | 1.4% | the trunks' probes and Acks; without them, 27%. Since connections are paced at their start, 59% |
| `narrow-path-at-a-thread-that-batches-more`: missed | 32 | 6.5 ± 1.0 | 4.5 ± 0.7 | on its own seed, corrections of about 1 ms named 146 messages as late |
| T33: seeming loss | 64 | 0.773, none above 0.79 | 0.793 | below |

**S17.** The guess was that Acks or probes used up its budget, but it missed as much without either. Its thin path loses about half, and took 60% of the sources from a far better one, for being quicker.
a4f87b33 gave it about half as many, probably because the old search took it for a black hole. Now such a path goes last while a budget allows less than two copies. To do that only with a single copy left 744 misses.

**T33.** The figure is the share of the sender's packets that are data. The old search took this path for a black hole too, and its needless probes arrived, which lowered the figure.
With only that search switched off, a4f87b33 has 0.793, and is above 0.79 on 27 of 32 seeds.
So the first ceiling of 0.79 measured the old search, and not this bug. After a second reading it is 0.805; the limit of 0.01 is unchanged.

**The main figure did not move beyond noise.** With 4 streams for 30 s, `frontier/fibre-cut` missed 0.0018 ± 0.0002% before and 0.0021 ± 0.0002% after, on 120 seeds, at a wire ratio of 2.866.
`frontier/long-fades` missed 0.057 ± 0.004% and 0.056 ± 0.005%, on 30 seeds, at 2.939.

## The cost

The folders take 11 core-minutes for each seed, and `stalls.rs` 5. All runs of the folders go into one queue, longest first by the recorded times.
A profile showed no cheap gain: `memmove` has 8%, and no other function has 3%.

**O9's fourfold overload.** Its commands fell from 0.934 to 0.922 with paced recovery, below the first ceiling of 0.924. The first guess, the trunks' Acks, was wrong. The seeds all share one phase between the handshakes and the first message, and a rush moves that phase.
With no rush, starting the traffic 0, 10, 50, 150, 400 and 1,000 ms later gives 0.934, 0.922, 0.936, 0.921, 0.932 and 0.929, each over eight seeds. So that ceiling held only for some phases. It is now 0.914; the limit of 0.999 is unchanged.

**S9's twelve thin paths got worse, and their ceiling was raised.** On a last path of 49 kbit/s, 46 ± 0.7 of about 780 losses are reported late, against 31 ± 0.7 at a4f87b33, over 200 seeds. Fewer Acks, no Acks and no probes, and control packets
that go alone each changed nothing. The old code has 48 with only its MTU search off, so that search helped by accident: probably it took the path for a black hole, and kept data off it. No fix was found that is not one more rule for this file.
The ceiling goes from 62 to 80, which is weaker. a5f7740f put it back at 62 on eight lucky seeds: its mean was still 51.
The old code's accident is now a rule: a thin path gets no data that would be 18 ms late. The mean is 22 over 40 seeds, and the ceiling 45.

**K9's network 900810 is judged on 64 seeds.** 944c5091 misses 0.159% on the eight seeds, and the ceiling was 0.17%. With lanes and hop receipts they gave 0.171%, which fails. On 160 other seeds
(9301 to 9340, and 9400 to 9519) the old build misses 0.246% and the new one 0.229%: a paired difference of −0.017 ± 0.010, so nothing got worse. The mean of eight calm seeds moves by about 0.02 from build to build.
A ceiling of 0.23% was refused at its second reading, because it would pass a third more misses. So it now stands only beside a test of 64 seeds: the file's own, and 8801 to 8863.
Their mean may not be above that of 944c5091, 0.2196%, with no margin, where the old ceiling had 7%. The worst of the first eight keeps its limit. The new build misses 0.195%.
Its second reader found it acceptable, but weaker in one way: a regression on only the first eight seeds can hide among the 64.

## Closing the gaps

A review (a model) showed how a regression could pass: a limit of zero could break by any amount on one seed, "commands keep 99.9%" could pass at 33%, the factor of three also applied to ceilings, a ceiling covered the own seed, and no ceiling ever fell.
The rule now allows none of those. What that showed:

- One file breaks a limit of zero: `seed-31153781` reports one loss late on seed 8806, on a path of 44 kbit/s. It is listed under S9, by that likeness and with no trace.
- 15 ceilings were met only with the factor. Each now states its worst run, well inside what the factor allowed.
- 11 ceilings were over three times today's figure, one of them 12,000 for 8. They are tightened. 17 more, of figures that pass on all eight seeds, are gone. That does not show that their bugs are fixed.
- The cuts at 0 and 50 ms are back, and lose up to 38 messages (Z33). A narrow hop is judged from its start again, and passes. So do the pauses' seeds 20,129 and 20,256, with no excuse.

The fix of [GD5](../bugs/fixed/GD5-junk-at-one-path-stops-the-others.md) broke four of the tightened figures. They were first given more room, which a second reader (a model) refused. So that fix was taken back, and they stand.
S8's ECN case was first tightened from only one of its four figures. Another was 48 all along, so it keeps a worst run of 50, and is broken on its own seed.

These were put back later:

| what | today |
| --- | --- |
| the edge files at full size | All pass, for about 1,000 core-seconds more. `recorded-5g` is not shipped, since its recording is not ours |
| the swarm's excuse for threads | Gone. Seed 221 of CI's 600 then fails, and is bounded as a file (Z7) |
| a relay's video from 0.3 s on | 53 to 88% of its capacity, for 80% (D13). The bar from 2.3 s on stays beside it |
| O9's ceiling of 0.924 | The mean is 0.934, and the worst run 0.923. It is still played in one phase only |
| that of 0.9928 for `k9-network-901043` | The mean is 0.9935, and the worst run 0.9918 |
| U4's ceiling of zero | The figure is now the time to the first report: 301 to 333 ms, for a standstill of 300 |
| those of D3 and O5 | Both figures are zero on every seed. Each test now also holds what the thread does carry |

Still loose: the formula of `random_pauses.rs`, the ceiling of N20, and the ignored bar of incidents. The survey's bar is in CI only in virtual time.
