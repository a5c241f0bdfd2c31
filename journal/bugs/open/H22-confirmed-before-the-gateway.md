# H22. A message is confirmed before its gateway has handed it over

Status: open

**How it shows.** The application's host does not answer ARP, and 50 messages wait in the gateway. The receiver is killed. None has arrived or has a line, but the sender's `epoch_ended` says that all 50 are confirmed.
It takes at most one deadline's messages. By reading, `hawser_sent_outcomes_total` also counts as `received` what a gateway names as lost.

**Cause.** The tally counts what the protocol has given to its driver. It knows nothing of the gateway's ledger.

**Why it is open.** The driver would have to tell the protocol what it still holds, and what it has lost. That was not built.

**Test.** `a_message_that_waits_in_a_gateway_which_is_killed_is_not_confirmed`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
