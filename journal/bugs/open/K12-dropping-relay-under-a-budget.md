# K12. Under a budget, a relay that drops data is worse than its cut

Status: fixed in part

**How it showed.** In an attack on S17's fix, with two paths and 1,000 messages a second. The fibre's relay drops 30% of the data. It was so at 05bc39f0 too. These are the % missed in the simulator, over three seeds.

| the other path, and the budget | cut | at 05bc39f0 | with S17's fix | now |
| --- | --- | --- | --- | --- |
| loses 2% at random, 1.3 | 0.02 | 1.5 | 1.8 | 0.07 |
| loses 5% at random, 1.3 | 0.05 | 4.2 | 4.3 | 0.15 |
| loses 2% and is often late, 1.3 | 0.3 | 1.7 | 1.7 | 0.7 |
| loses 12%, 1.3 | 4.0 | 11.3 | 10.3 | 10.3 |
| loses 12%, 2.0 | 0 | 4.7 | 0 | 0 |
| loses 12%, 2.0, high priority | 0 | 4.9 | 2.4 | 2.4 |

**The cause.** The lossy path is suspect for a moment many times a second. The dropping path got copies each time, and their debt left the budget no room for repairs.

**The fix** (`connection/schedule/droppers.rs`). If the budget allows less than 1.5 copies, and a lossy path can carry the stream, the plan takes the dropping path as cut. It gets copies once the other has been failing for 10 ms.

**The tests.** `found/k12-*` missed 4.4% before, and 0.85% now. Its limit is what the cut misses on that seed, 1.06%. A first draft guessed 0.3%, which neither the cut nor the fix meets.
`a_tight_budget_is_spent_on_a_dropping_path_only_once_the_other_has_failed_for_a_while` checks the conditions.

**The cost.** With a budget of 1.1, up to 6% more is missed while the path is marked, which is still no more than after its cut. With one of 1.6, about 5 more of 27,000.

**What failed.** The same rule beside a clean path cost up to 14 of 27,000 messages, where none had missed.

**Still open** (`open/k12-*`): the rule needs another path that loses under 10%, and the last three rows were not traced. The first three are still two or three times their cut.

Of 2,000 fresh seeds of the swarm two failed, 1934001507 and 1934001806. Both have no budget, and fail at 2b92335 too. They resume slowly over a round trip of about 100 ms, like O10.

## A second attempt

Found during the fix of [K13](K13-brief-loss-under-a-budget.md), with that fix in place. `open/k12-*` misses 10.4%, and its cut 5.0%. Three changes were tried, alone and together.

| change | `open/k12-*`, % missed |
| --- | --- |
| A. A path that has dropped does not count as the best one. Otherwise its low loss rate marks the poor path too | 8.6 |
| B. Beside a poor path too, only K13's probation forgives it | 8.6 |
| C. The rule for a tight budget holds beside a poor path too | 8.7 |
| A and C | 7.8 |
| B and C | 6.2 |
| all three | 6.3 |

None reaches the cut, and none was kept. B alone fails `found/S17-the-same-*`. Of 240 random mixes, all three together made none clearly better and six clearly worse, such as 5.7% against 0.8%. A and C made one better and three worse.
When the other path is poor, a path that drops only now and then is often the better one. By reading, the rest of the gap is the probes, which take most of the room for repairs.

The mixes also showed that the bug is wider. Under a budget, 13 of 102 steady faults are clearly worse than their cut, and in another set 19 of 99. Many have a stream of 200 messages a second, or a loss of 15%, or a loss in bursts.
The likely cause is that only the slow loss rate marks such a path. A lead is to mark it by the probation's loss rate, which needs only some tens of packets.

Each of those three cases has an expected failure in `open/`, beside a radio that loses 5% at random. Its limit is what the cut misses on its seed. These are the % missed on seeds 1 to 3.

| file | the fault | its cut |
| --- | --- | --- |
| `k12-relay-drops-15-percent` | 3.2 to 3.5 | 0.06 to 1.06 |
| `k12-path-drops-in-bursts`, also 15% | 3.0 to 3.3 | 0.06 to 1.06 |
| `k12-relay-drops-from-a-slow-stream` | 3.7 to 4.1 | 2.2 to 2.4 |

## A last reading

By a separate review, which changed no code. All runs were in the simulator.

**The limit of `found/k12-*` is sound.** With the fibre cut in place of the lie, that seed misses 169 of 16,000 (98.944%), with and without the fix. The limit allows 168. The fix misses 136, and the build before it 700.
So the test holds P27 strictly on its seed. The guess of 99.7% asked for more than the promise. But the limit is a fixed number, and will not follow if the cut improves.
On seeds 1 to 12 the fix misses 612 and the cut 753. On seed 2 alone it is worse, with 14 against 10.

**The fix made nothing clearly worse** in 14 variations: bursts, fades, light streams, budgets of 1.1 to 1.6, and a cut of the other path. A budget of 1.1 misses 2% more than before, and as much as its cut.

**Found, and open: under a budget, a brief fault costs messages for 10 s after it has ended. 2b92335 did not do that.** This fix did not cause it. By reading, it is K2's mark, which takes a healed path's share for 10 s.
Take the file of `found/k12-*` with 8 s, and give 5G `burst_packets = 20`. Let the fault last 0.5 s, from 2 s. These are the messages missed from 4 s on, of 64,000, on seeds 20 to 27.

| the fibre's fault, and the budget | 2b92335 | 05bc39f0 | 1522a3a4 |
| --- | --- | --- | --- |
| its relay drops 45%, 1.3 | 3 | 2,700 | 2,320 |
| it is cut, 1.3 | not run | not run | 4 |
| it loses 30% at random, 1.3 | 6 | 2,527 | 2,388 |
| the same, 2.0 | 3 | 1,310 | 1,305 |
| the same with microwave too, 2.0 | 2 | 1,636 | 1,617 |
| the same with microwave too, 3.0 | 0 | 43 | 55 |
| the same with microwave too, no budget | 0 | 0 | 0 |

So this breaks P27 beside a radio that loses only 5%, and needs no hostile relay. In the run that was checked, each miss was a numbered loss. It is now [K13](K13-brief-loss-under-a-budget.md).
A lead: `can_carry` ignores bursts, so such a radio counts as a replacement, and the healed path is never forgiven.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Under a `budget`, a relay drops much, and the other path loses over 10% or is often late | That can be worse than its cut: 10% missed against 4% | Remove the budget, or that path |
