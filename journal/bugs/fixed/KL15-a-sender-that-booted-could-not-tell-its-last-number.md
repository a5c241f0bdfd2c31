# KL15. A sender that stopped for a boot could not tell its last number

Status: fixed

Found by a review of the design (a model).

**How it showed.** A sender was shut down while its receiver was out of reach. What it had sent meanwhile never got a number there.

**Cause.** Its notes were only in memory.

**Fix.** An orderly stop writes the ends that it owes to the state directory, and the next start takes them back. Only a sender's ends are saved: an old copy of those stays true, while a receiver's could call a delivered message lost.

**Cost.** One small file at such a stop, with no sync. A [loss of power](../limits/KL16-a-sender-that-loses-power.md) still takes the number.

**Test.** `a_sender_that_stops_for_a_boot_tells_its_last_number_afterwards`, which failed before the fix.
