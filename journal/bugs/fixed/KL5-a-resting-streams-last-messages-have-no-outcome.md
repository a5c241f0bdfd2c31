# KL5. After a short cut, a resting stream's last messages had no outcome

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** They stayed in no count until the stream sent again. It came with the fix of [XC4](XC4-sender-does-not-count-late-messages.md).

**Cause.** The stream fell idle before it had heard of their check, and an idle stream gets no tallies.

**Fix.** It stays awake while tallies are missing, and for a second after they are back or have confirmed more. What is unchecked then is `unconfirmed`.

**Cost.** Such a stream sends its marks all through a cut, as one with unconfirmed messages does.

**Test.** `what_is_unchecked_at_a_cut_gets_its_outcome_afterwards`.
