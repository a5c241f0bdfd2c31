# N21. A message that several `late` reports covered was counted for each

Status: fixed

**How it showed.** Five delivered messages gave `hawser_delivery_failures_total{reason="late"}` a value of 8.

**Cause.** The counters added the length of each range. A range may span numbers that were lost, that were named alone at the hand-over, or that an earlier correction had named.
In the library, a message that was dropped after its `valid_until` was counted then, and again by a correction.

**Fix.** Each run in `Deliveries` counts its own messages that have not been named, and the counters add those. The reports are as before, and may still overlap.

**Tests.** `a_message_that_several_reports_cover_is_counted_once` and `a_message_that_is_dropped_late_and_named_by_a_correction_is_counted_once`. Both failed before.

**The second fix.** A message that a correction had named counted again if the program dropped it in the next epoch, or over a second later. The last 256 named ranges are now kept.

**Unordered streams** keep those ranges too, less the numbers that may not have been counted. Test: `an_unordered_message_that_is_named_again_in_the_next_epoch_is_counted_once`, which failed before.

**Left.** Such a message can still count twice, if its number lies between two of a run that was not named. Not tried: to know each message by its place in the order of delivery, in which a run has no gaps.
