# Comparing with a record, in place of ceilings

[The manual](../../crates/hawser-sim/README.md#the-record) has the rule, and `hawser-testkit/src/seeds/` its code. The record is of d1d6d5e9.

## The problem

The [ceilings](seeds.md#the-ceilings) fitted their eight seeds. With the program unchanged, a review broke 5 of 19 on other seeds, and a new packet path shifts every random number.
The record shows how far off some were. `light-streams-beside-a-high-priority` has 83% on time, under a ceiling of 91%. `seed-31153781` reports a loss late on half of its seeds, where one of eight was allowed.
A file with no ceiling could get worse up to its limit unseen, since `compare-scenarios` was too costly to run beside the tests. It now costs nothing: the tests' own runs are compared.

## The options

| option | why not |
| --- | --- |
| The mean, three standard errors worse | Not built. Misses are heavy-tailed, and even with normal tails 1,300 figures would give 1.8 false alarms in each run |
| A permutation test on the sum | Not built. One outlier in the record hides any smaller worsening, since every choice that holds it has a larger sum |
| The mean above the worst of eight, as in `compare-scenarios` | It is blind wherever one seed is very bad |
| More seeds for every file | The tests would cost more, and each seed is one more chance to break a limit of zero by luck |
| **An exact rank test on Savage scores, and more seeds only in doubt** | Chosen. It holds for any tails and ties. The further seeds are played at a chance under 5%, and the verdict is on all runs together |

Ranks cannot see one disastrous run, and an open bug's figure has no limit. So its worst run is bounded too. The first bound was three times as far from the median as the record's worst.
That failed 14 of 60 sets of the unchanged program, on two files with long tails. The factor is now 3 + 24/*k*, where *k* recorded runs lie above the median.
A bug that the record shows on one or two seeds is thus bounded only loosely.

All files together are judged by the mean of their logarithms' shifts. Files that share seeds and links vary together, so that mean varies about 1.5 times as much as independent files would. Four standard errors and the slack cover that.

## A wrong guess: that the ceilings were the whole problem

The unchanged program breaks plain limits of about 25 files on one to five seeds in a hundred. No seed may break a limit of zero, so 299 of 300 fresh sets failed.
Most such breaks were seen once, so no list of them would be complete.

**A file's own limits are now counted** (`stall_ms`, `heal_ms`, `healed_on_time`, `recovers_fully` and `as_if_alone`, in `tests/found`, `open` and `reported`, with 64 recorded runs or more).
This is looser than before: up to three breaks in 32 seeds pass where the record has none in 128, and a limit of zero no longer bounds their size. A break on the file's own seed still fails, unless the record has breaks too.

**The promises' limits stand:** the lapses, the shares on time, the time to resume, all of `scenarios/`, and safety. No recorded run broke safety. These figures break theirs by luck, and none is traced:

| file | figure | seeds that break the limit | worst |
| --- | --- | --- | --- |
| `k13-brief-loss-under-a-budget` | `on_time` | 2 of 40 | 99.53% |
| `light-streams-beside-frames-that-just-fit` | `on_time` of 100% | 3 of 104 | 99.985% |
| `S2-woken-sender-takes-the-hop-back` | `cut_on_time` | 3 of 128 | 99.33% |
| `S15-upload-with-no-rate-on-a-short-queue` | `on_time` | 2 of 128 | 99.6% |
| `transfers-with-different-deadlines` | `on_time` | 1 of 56 | 99.08% |
| `twin-displaces-an-idle-end` | `needless_handover` | 1 of 64 | 1 |
| `seed-30040390`, `seed-30170054` | `loss_overdue` | 2 of 128 each | 10; 1 |

So about four wholly fresh sets in five still fail on one of these. The failure says how often the record breaks the limit, and a line in `known-failures.txt` then turns it into an open bug.

## The record

The seeds are each file's own, and 8801 on. A file has as many as fit in 10 s, from 8 to 128. One with an open bug has 30 s, and 16 to 256. One with limits of its own has at least 64, unless a run takes over 2.5 s.
