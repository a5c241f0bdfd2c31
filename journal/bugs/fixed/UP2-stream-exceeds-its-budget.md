# UP2. A stream exceeds its budget

Status: fixed

Found by CI, twice. It was filed as a limit after the first time, with no proof.

**How it showed.** With `budget = 1.5`, a stream sent 4,325 symbols for 2,660 messages, where its allowed debt explains 4,190.
In the simulator, hosts that stall five or ten times a second kept a stream up to 42% over its budget for good.

**Cause.** Only the plan asked the budget. Each change of plan also sends the live symbols again (`catch_up`), and a stall changes the plan. Repairs for a gap did not ask either.

**Fix.** The lanes enforce the debt where packets leave: at 0.4 s of the stream they send only sources that no other path has. From half of that, the plan keeps within the budget and does not catch up.
Urgent streams and `copies` are exempt, as before.

| the plan keeps within the budget from; no catching up from; no redundancy from | `k13-longer-loss…`: misses, bytes for a budget of 1.3 | `k12-dropping-relay…` |
| --- | --- | --- |
| before: 0.4 s; never; never | 28, 1.34 (up to 1.44) | 1,672, 1.34 |
| 0.4; never; 0.4 | 126, 1.31 | 1,950, 1.34 |
| 0.2; never; 0.4 | 75, 1.31 | 1,659, 1.32 |
| 0.3; 0.3; 0.4 | 135, 1.31 | 1,737, 1.33 |
| **0.2; 0.2; 0.4** | 0.5, 1.31 | 1,672, 1.32 |
| 0.1; 0.1; 0.4 | 0.7, 1.31 | 1,493, 1.31 |

Those are means of 24 seeds. The two files were the ones that the bare limit made worse than the record, so the choice is fitted to them. The limit alone drops a good path's repairs as readily as a bad one's.

**Cost.** The excess had bought messages. The 30 files with a budget miss 4.4% more than the record together, with 2.3% fewer bytes.
With a budget of 1.5 and relays that stall in turn, 89% are on time where 96% were, for 28% fewer bytes. With 2.3 it is 98.9% for 99.7%. Slow streams that overspent miss more too: at 20 messages a second and a budget of 3.5, 0.55% for 0.05%, with 4.3 bytes for 5.6. No budget is set by default.

**A fault of the first fix.** An outside test of it (a model) suspected bursts, and the simulator agreed: a camera of 5 frames a second missed 0.17% for 0.02%, well within its budget.
A frame's credit was forgotten at the next tick, before its repairs had left. It now lasts for about a quarter of a second.

**Test.** `a_budget_is_kept_while_hosts_stall_again_and_again` allows 3%, in virtual time. It was not run on the old code, but the old simulator spent 13 to 38% too much on such scenarios with a budget of 1.5. The test on real processes is unchanged.
