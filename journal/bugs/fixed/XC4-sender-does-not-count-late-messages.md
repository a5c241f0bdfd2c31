# XC4. The sender counted no loss for messages that the receiver had named late

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** A stream fell silent after a queue. The crane named 50 commands late, and the centre had none as lost.

**Cause.** The sender counted a message at its confirmation, before the receiver's check for hidden pauses. A counter cannot fall, so it took later losses out of later messages.

**Fix.** The receiver says up to which number it is checked, and the sender counts no further. What is unchecked when an epoch ends counts as it did before.
So does what is unchecked when the stream falls idle, which waits for a second after the last confirmation. The first form lacked that, and the outside checker found one message in no count.
Streams of desks are left as they were, since a forwarder's check can stay open.

**Cost.** A frame of 4 to 8 bytes with each tally. A sender's counts lag by up to two checks more, about 0.3 s.

**Test.** `a_message_that_is_named_late_after_its_confirmation_counts_only_as_lost`, in virtual time. The script held.
