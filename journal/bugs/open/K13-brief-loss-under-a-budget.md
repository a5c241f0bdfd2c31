# K13. Under a budget, a brief loss on the best path costs messages for 10 s

Status: fixed in part

**How it showed.** The second reading of K12's fix found it, in the simulator. With a `budget` of 1.3, the fibre loses 30% for half a second. Afterwards about 3.7% of the messages miss, on a radio that loses 5% in bursts. With a cut in place of the loss, next to none does. So this breaks P27.
It came with the fix of [K2](../../README.md): 2b92335 misses 6 of 64,000, and 05bc39f0 2,527. With no budget, none is missed. The file of K12 has the other figures.

**Cause.** A path that has dropped much is marked for 10 s. A budget allows only one plan, so the marked path got no share while another seemed able to carry the stream. With no data, it could not show that it had healed.
After a longer loss its loss rate marked it too, and that rate hardly falls without data.

**Fix** (`connection/path/probation.rs`, `connection/schedule/droppers.rs`). The marked path keeps a few repairs as probes, 0.1 for each symbol if it had lost its whole share. It is used again once about 60 data packets have arrived.
Control packets do not count. A relay could pass just the probes, so a relapse keeps the path out for 1 s, then 4 s, and then 10 s. Beside a clean path the mark stays, as it does for a path that singles a stream out. With no budget, nothing has changed.

**Tests.** `found/k13-brief-*` missed 7.0% before, and `found/k13-longer-*` 5.3%. Each now misses one message. `found/k12-*` misses 0.14%, where it missed 0.85%, since the probes repair too. Both source files have unit tests.

These are 240 random mixes that were drawn after the fix was written. They have budgets of 1.15 to 2.5, 200 to 2,000 messages a second, and two or three paths. The best path drops 15 to 70%.

| the fault | mixes | mean % missed: cut | before | now | clearly better | clearly worse |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2 to 3 s, judged from 1 s after it | 86 | 0.17 | 0.57 | 0.25 | 10 | 3 |
| steady | 102 | 2.30 | 2.05 | 2.03 | 7 | 5 |
| in pulses, against a lasting cut | 52 | 2.10 | 1.23 | 1.20 | 1 | 1 |

"Clearly" is by 1.3 times and 0.15% more, on one seed. Of 2,000 fresh seeds of the swarm, 208 have a budget, and none of those failed.

**Cost.**

- A path that drops in pulses gets up to three more pulses before it is kept out for 10 s. Over 12 s and four seeds, the worst mix missed 1.4% against 0.7%, and another 0.6% against 0.2%.
- A best path that always loses 2% can be worse than the radio alone. The mark hid that for 10 s, and the stream now misses what it does after a brief cut.
- The wire ratio rose by at most 0.012 in each row.
- The 60 probes take 0.6 s at 1,000 messages a second, and longer for a slower stream or a budget in debt. So 9 of the 86 brief faults still cost more than a brief cut, against 15 before. They were not traced.

**Tried.** To forgive the mark once the short-term loss is low. The file then missed 1.2%, and `found/k12-*` failed: a relay that goes on dropping looks healed as soon as it gets no data.
To keep the mark wherever the forecast says that the other path is enough. That changed nothing in 240 mixes.

## The attack

A black-box test attacked it, on real processes. With four losses of half a second, 14 or 18 s apart, the fourth cost 2.2 to 5.3%, as before the fix.
A relapse was counted from the end of the mark, which lasts 10 s although the path has passed. So any fault within 20 s made the wait longer.

**Fix.** A fault is a relapse only within 10 s of the last time that the path had not passed. Nothing changes in the first 10 s after a path's first mark, or with no budget.

**Test.** `found/k13-losses-14-s-apart` missed 4.8% before, and none now. Three more seeds missed 3.0 to 6.0%, and now as much as with cuts: at most one message.

**The first case.** The black-box test's script ran three times, and the second, third and fourth faults cost nothing. In one run the first fault cost 106 of 6,880, because the fibre stayed out for 7 s.
That was not traced. It was on a busy machine, and too early for this change to act.

**Cost.** A relay that behaves for 10 s after each pass begins again with no wait. Of 90 random mixes of 50 s under a budget, 55 with pulses 9 to 17 s apart, four are clearly better and none clearly worse.
A black-box test then attacked this change, on real processes: 34 of 36 faults cost nothing afterwards. The other two kept the fibre out for 3 s, which was not traced.

**Faults within 10 s of the path's return** were still relapses. Each whole second in use now takes two off the wait. `found/k13-losses-7-s-apart` failed on six seeds of seven, with 1.2% missed, and now on none of eight, with 0.013%.
The cost is that a relay which behaves for 5 s gets its next try with no wait.

**Still open.** Faults under 5 s apart still lengthen the wait, and `found/k13-longer-*` misses 0.27% on average.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Under a `budget`, the best path drops much again within 5 s of its return | It is left out for up to 10 s, and up to 5% miss | Remove the budget |
