# K14. Some scheduler fixes hold on most seeds, but not on all

Status: open

**How it shows.** Each of these files passes on its own seed. [On other seeds](../../decisions/seeds.md), a4f87b33 breaks its limit. No run broke safety.

| file | figure | limit | seeds that break it | worst |
| --- | --- | --- | --- | --- |
| `reported/light-streams-beside-a-high-priority` | on time | 100% | 11 of 66 | 0% |
| `reported/video-beside-three-bursty-transfers` | on time | 100% | 18 of 66 | 99.13% |
| `reported/light-streams-beside-frames-that-just-fit` | on time | 100% | 6 of 66 | 99.97% |
| `reported/transfers-with-different-deadlines` | the later transfer on time | 99.9% | 6 of 66 | 98.6% |
| `reported/transfer-with-repairs-beside-a-flood` | on time | 99.9% | 3 of 66 | 99.25% |
| `reported/transfer-falls-silent` | on time | 99.97% | 1 of 66 | 99.91% |
| `reported/narrow-path-at-a-nearly-full-thread` | on time | 99.9% | 1 of 32 | 98.75% |
| `found/last-path-keeps-its-repairs` | on time | 99.99% | 7 of 59 | 99.96% |
| `found/S17-the-same-at-normal-priority` | further misses after healing | none | 2 of 8 | 95 |
| `congestion/busy-host`, with the salted runs | on time | 99.98% | 6 of 16 | 99.83% |
| `congestion/slow-catch-up`, with the salted runs | on time | 99.935% | 2 of 16 | 99.81% |
| `congestion/tight-radios` | wire ratio | 2.3 | 1 of 8 | 2.301 |

The first file counts only four messages of a stream that sends one a second. They wait behind bursts of high priority that come three times a second, so probably the seed's phase decides all four at once.

The S17 file now fails on only 1 of 64 seeds, since [a thin, lossy path takes no sources under a budget](../../decisions/seeds.md#the-first-real-shift).

One Rust test belongs here too: `clocks::synchronised_clocks_make_the_microwave_path_enough_by_itself`. On 14 of 64 seeds, its one lossless path loses up to 11 messages. Those that were looked at are of the first 85 ms after a silence.
So does `steady::frames_keep_their_spacing_through_a_fibre_cut` with no claims. Since trunks probe their MTU, 1 of 32 seeds misses 30 of 24,000, where 24 are allowed. That looks like luck: the mean is 5.5 ± 1.2, and just before it was 4.5 ± 1.0, with 23 at worst.

**Cause.** Not looked for. Most files have several streams that share paths with little room.

**Tests.** Each file has a line in `known-failures.txt`. `HAWSER_SEEDS=64 HAWSER_FILES=NAME scripts/test --test folders -- --nocapture` prints each seed's figure, and `hawser sim FILE --seed N` replays one.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Video and transfers nearly fill the paths | In up to one run of four, a stream that should be whole misses up to 1.4% | Give the transfer low priority, or follow its target rate |
| A stream of a few messages a second shares one path with long bursts of higher priority | It can miss them all | Give it the higher priority |
| The only path takes 40 ms, and a stream begins after a silence | It can lose messages in its first 85 ms | Keep a second path |
| Under a `budget`, the best path's queue has been full | About 1% more can miss afterwards | Remove the budget |
