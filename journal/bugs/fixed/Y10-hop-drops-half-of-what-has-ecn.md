# Y10. A hop that dropped half of what had ECN kept ECN

Status: fixed

Found by the outside test of field conditions (a model).

**How it showed.** 5,122 of 10,000 messages missed, although nothing else was dropped.

**Cause.** One arrival was enough to confirm ECN.

**Fix.** Under a loss of 10% or more in many bursts and with no marks, the receiver stops confirming ECN. If the loss then falls to a third, that lasts for an hour. The script now misses none.

**What failed.** The first version read the trunk's counter of bursts, which is seldom brought up to date. It still missed 248.

**Cost.** A hop with such a loss for another reason is without ECN for a second or more, now and then. A hop that drops under 10% for ECN keeps it.

**Test.** `ecn_is_given_up_for_a_loss_that_ends_without_it_and_for_no_other`. Only the script was seen to fail before the fix.
