# K13. Under a budget, a brief loss on the best path costs messages for 10 s

Status: open

**How it showed.** With a `budget` of 1.3, the fibre loses 30% for half a second. Afterwards about 3.7% of the messages miss, on a radio that loses 5% in bursts. With a cut in place of the loss, next to none does. So this breaks P27.
It came with the fix of [K2](README.md#the-bugs): 2b92335 misses 6 of 64,000, and 05bc39f0 2,527. With no budget, none is missed. The file of K12 has the other figures.

**Cause.** A path that has dropped much is marked for 10 s. A budget allows only one plan, so the marked path gets no share while another seems able to carry the stream. `can_carry` does not look at that one's bursts.

**Tried.** To forgive the mark, once the short-term loss is low, unless the other path is clean. The file then misses 1.2%, where it misses 7.0%, and still fails.
And `found/k12-*` fails, with 1.34% against 0.85%: a relay that goes on dropping looks healed as soon as it gets no data.

**K2's fix stays.** Without it a relay that drops is 11 to 16 times worse than its cut with the default settings, and this bug needs a budget.

**Left to try.** Forgive the mark early, and for longer each time that the path drops again.

**Test.** `open/k13-brief-loss-under-a-budget.toml`, expected to fail.
