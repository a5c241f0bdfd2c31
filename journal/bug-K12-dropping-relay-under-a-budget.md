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
