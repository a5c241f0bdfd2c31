# QL8. After a stream had given up a check, its next sound messages counted as `lost`

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** Five commands became `unconfirmed` and proved late. The next five were in time, and counted as lost, with an incident.

**Cause.** The sender took each new loss of a tally out of whatever was open.

**Fix.** A receiver answers an idle mark if its check has found more, and the sender takes those losses out of what it has given up. If later messages come first, a loss may be of either, so as many count as `unconfirmed`.

**Cost.** One more tally after such a check.

**Test.** `the_losses_of_messages_that_were_given_up_are_not_charged_to_later_ones`, which failed before the fix. The script holds.
