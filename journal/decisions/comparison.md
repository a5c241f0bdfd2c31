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
It has 27,684 runs of 322 files. A release build made it. Four files were recorded again by the tests' own build, and gave the same lines.

## False alarms

**By resampling.** Each of 1,000 sets took up to 32 of a file's recorded runs as the new build's, and the rest as its record. That halves most records, so it overstates the last two rows. It also draws a new own seed. Files with eight runs are left out: their chance is at most 1 in 12,870 for each figure.

| check | sets that failed |
| --- | --- |
| the rank test, on any figure | 0.3% |
| all files together | none |
| the worst run of an open bug | 4.6%. Most was `k9-network-900810` against eight runs, and it now has 64 |
| a file's own limits | 8% |
| the promises' limits, which did not change | 79% |

So the comparison meets the aim of under 2%, and the suite as a whole does not.

**By playing.** The quick files were played on five fresh sets (`HAWSER_SHIFT=100000` to `500000`), on d1d6d5e9 with the first fixes of 0.4.0. Neither the rank test nor the totals raised an alarm.
Only one set passed. `S2-woken-sender…` failed four and `seed-30040390` two of them, as d1d6d5e9 does on those seeds. S2 misses in a cut on 13 of 401 further seeds.
One set also had a stall of 1,631 ms in `Z42-late-after-an-early-pause`, over three times its limit. That factor now applies to the record's worst, if that breaks the limit.
The other files were not played on a fresh set, for lack of processor time.

## Planted regressions

These were played on d1d6d5e9, on the files with 64 recorded runs or more.

| change | files that the comparison failed | all together | files that a limit failed |
| --- | --- | --- | --- |
| 0.002 more repairs for each symbol (harmless) | 0 | misses +1.3%, bytes +0.2%: passes | 0 |
| 0.1 more repairs for each symbol | 33 | bytes +1.8%, where 1.3% is allowed | 1 |
| the decoder ignores a tenth of the equations, on fresh seeds | 2 | misses +0.7%: passes | 4, two of them by luck |
| it ignores three tenths | 7 | misses +9.1%, where 6.2% is allowed | 2 |

## As strict as the ceilings?

Each open bug's recorded figure was scaled up until half of the sets failed, again with halved records. For the shares that miss on most seeds, that took about as much as the ceiling allowed:
1.06 to 1.17 times for K12's four files (ceilings: 1.05 to 1.26), 1.35 for `k9-network-901043` (1.25), and 2.2 and 2.4 for S7's video (2.0 and 1.9). Most counts and stalls are now held tighter, such as 3.6 for 15.9.
It is looser for `no-filler-on-very-thin-radios` (1.8 for 1.1), the commands of `Z7-slow-receiver` (8.7 for 3.7), and any figure that is bad on few seeds. There it sees more bad seeds, but hardly worse ones.
A mark no longer spares the own seed, since after a shift that seed is like any other.

## Also tightened

- Thirteen files had `on_time = 0.0`. Each now has a limit just under its worst recorded run. Three more have runs with under 6%, so only the comparison holds them.
- `S10-short-queue-seed-770107294` kept its limit on all 256 seeds, so its mark is gone.
- N18's two days are also played under other jitter. Up to 59 and 72 messages are then silently late, on a third of the seeds. The bound of 70 for their own seeds stays.
- VH10's script showed its bug five times of five, and must now do so. CL3's showed it in 11 of 25 tries, and CL4's in 2 of 15, so they need not.
