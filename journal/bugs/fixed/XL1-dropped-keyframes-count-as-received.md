# XL1. A firewall dropped over half of a stream, and it all counted as `received`

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A rule dropped packets of over 1,000 bytes. The player read 180 of 420 messages, and the sender had 420 as `received`.

**Cause.** One later send that was seen in the socket cleared all earlier rounds.

**Fix.** [Only a reader says `received`](../../decisions/gateway-evidence.md). What leaves a gateway counts as `passed_on`.

**Cost.** So does a sound stream, and these drops get no number in the log.

**Test.** `each_outcome_is_true_while_datagrams_are_dropped_diverted_and_delayed_at_random` has a rule on length.
