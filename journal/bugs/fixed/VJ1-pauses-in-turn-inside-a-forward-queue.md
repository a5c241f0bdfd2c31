# VJ1. Pauses in turn inside a forward queue were silently late

Status: fixed

Found by the outside test of the new check for hidden pauses (a model).

**How it showed.** The way forward was 44 ms slower for 0.9 s. The receiver hid 15 ms soon after that began, and the sender as much before it ended. In 8 of 8 runs, 77 to 93 messages were silently late. [The new check](../../decisions/brackets.md) had widened the window for it.

**Cause.** The best good echo on each side forgave the short ones. Both were from outside the queue, where the heartbeats were lower than in the dip. The queue's start also counted as jitter.

**Fix.** Where the short echoes begin or end, a clear step of the heartbeats by about as much is never forgiven (`mirrored_step`). Clear means three times the range of the heartbeats inside the dip. It also mends seed 8,003,953 of N18.

**What failed.**

| tried | cases of 18 with a silence, from 10 | on time in `edge/jitter-spells`, seed 41, from 99.970% |
| --- | --- | --- |
| The fall from the nearest earlier echo counts | 7 | 99.970% |
| The rise to the nearest later one too | 2 | 99.953% |
| That rise needs no wider margin if most heartbeats are steady | 0 | 99.775% |
| A like step at the end, of twice the range | 0 | 99.946% |
| **Chosen:** three times, at either end | 0 | 99.970% |

**Cost.** None was seen: 200 days with no hidden pause, from seed 100,000, name 6,244 messages needlessly before and after. Those days also served to choose the rule. Two queues that swap at one instant, by about as much, now count as a pause.

**Test.** `pauses_in_turn_inside_a_forward_queue_make_nothing_silently_late`. It failed before the fix. It has no jitter.

**Still open.** Such pauses of under three times the jitter can stay unseen, as in [N18](../limits/N18-N20-two-clocks-cannot-show-every-pause.md).

**CI** then found that `congestion/after-a-spike` fell to 99.2%, through the step at the end. At first that step was counted only after 200 ms of short echoes, a bound that was chosen against that scenario.

**The reason,** from reading. The level at the good echo included the heartbeats that had *arrived* before its report left. If a spike is about as short as a round trip, those are the spike's own,
while the dip's least one was written after it. So a fall of the heartbeats was taken for a rise.
A pause of the sender that ends a dip is before the good report's arrival, so it shows in the heartbeats that are *written* after that. Only those count now. With that one change the bound is gone, and the scenario and the test pass unchanged.
