# XC5. With a budget, messages left before their steady latency

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** After a stall of the sender, some left up to 100 ms early.

**Cause.** Short messages that shared a symbol all got the oldest one's time, however far apart they were sent.

**Fix.** They share one only if they were sent within 1 ms of its oldest.

**Cost.** A backlog of short messages takes as many symbols as it would have with no stall.

**Test.** `messages_share_a_symbol_only_if_they_were_sent_at_about_the_same_time`. The script held.
