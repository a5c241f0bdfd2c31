# XC4. The sender counted no loss for messages that the receiver had named late

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** A stream fell silent after a queue. The crane named 50 commands late, and the centre had none as lost.

**Cause.** The sender counted a message at its confirmation, before the receiver's check for hidden pauses. A counter cannot fall, so it took later losses out of later messages.

**Fix.** The receiver says up to which number it is checked, and the sender counts no further. [KL4](KL4-unchecked-messages-count-as-received-at-an-end.md) and [KL5](KL5-a-resting-streams-last-messages-have-no-outcome.md) say what becomes of the rest when no further tally comes.
Streams of desks are left as they were, since a forwarder's check can stay open.

**Cost.** A frame of 4 to 8 bytes with each tally. A sender's counts lag by up to two checks more, about 0.3 s.

**Test.** `a_message_that_is_named_late_after_its_confirmation_counts_only_as_lost`, in virtual time. The script held.
