# H22. A message is confirmed before its gateway has handed it over

Status: fixed

**How it shows.** The application's host does not answer ARP, and 50 messages wait in the gateway. The receiver is killed. None has arrived or has a line, but the sender's `epoch_ended` says that all 50 are confirmed.
It takes at most one deadline's messages. By reading, `hawser_sent_outcomes_total` also counts as `received` what a gateway names as lost.

**Cause.** The tally counts what the protocol has given to its driver. It knows nothing of the gateway's ledger.

**Fix.** After each round of polling, the adapter tells the connection the lowest number that it still holds, and how many it has lost (`Undelivered`). A tally has both, so it confirms only what a crash cannot take.
`next` itself does not wait for the gateway: the sender would take that for a gap, and send repairs for it. The tunnel counts its losses too. Since [E15](E15-sender-counts-losses-as-received.md), a message in the library's queue is held too.

A message for a closed port is now `lost` at its sender, so `a_sender_that_stops_in_a_blackout_logs_what_was_never_confirmed` needed a listener.

**Tests.** `a_message_that_waits_in_a_gateway_which_is_killed_is_not_confirmed`, which was an expected failure. `messages_that_have_waited_are_confirmed_once_they_have_left_or_are_lost`.
