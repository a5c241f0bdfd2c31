# C1. After the sender's clock stood still, old messages were delivered as fresh
Status: fixed

**How it showed.** The sender's machine was paused for 2 s while a keyframe waited. In 9 of 20 seeds, dozens of messages were delivered 2 s old, with a
`valid_until` in the future. A host that woke also often dropped its true `min_delay` claims, with an alarm that blamed the file.

**Cause.** A gap in the sender's clock raises the offset, and so the next floor. That floor was applied to stamps from before the gap.

**Fix.** A floor is used only for messages that the sender stamped after it took that sample (`clock/history.rs`). An older stamp keeps the floor that held then. This does not
need to see the gap, so it also covers a gap shorter than the RTT, and a second gap. When the samples have been discarded, everything stamped before the first new one is lost.

A conflict of claims now first makes the receiver take all its samples again, without the claims, up to four times in a minute. A gap leaves no conflict among the new
samples, and a false claim does. A conflict in a session's first sample still drops the claim at once.

**A7.** The trial fix, which refused what was stamped before the packet that showed the gap, missed a second gap 15 ms later. The rule above has no such hole.

**Tests,** in `adversity/pauses.rs`. Each failed before the fix: `what_was_sent_before_the_senders_clock_stood_still_is_not_delivered_late` (the first case),
`a_second_suspension_soon_after_the_first_makes_nothing_late` (A7), `a_pause_of_the_sender_that_is_shorter_than_the_rtt_makes_nothing_late`, `a_pause_of_either_end_costs_no_true_min_delay`.

**Cost.** After `DriftExceeded`, a stream with a long deadline loses what was on its way. A false `min_delay` gets its alarm up to four round trips later, and one that only a rare
packet contradicts, less than five times in a minute, gets none. A fifth short pause within a minute can still cost a true claim. For the swarm and the port days, see [N11](N11-hidden-pause.md).

**Tried, and failed.** Excusing a conflict only after a sample had jumped by 0.5 ms. With jitter, a pause of 1 ms then still cost two claims.

## The attack

The excuses for a conflict kept a false claim in use: see [N16](../limits/N16-false-claims.md#the-attack). A pause of the sender also hid one of the receiver: see [N11](N11-hidden-pause.md#the-attack).
