# XO6, XD15 and XD10. Video that a host's restart or a takeover cuts off gets no number at a desk

Status: fixed

Found in 17283166 by the outside tests of the operator's tools and of desks (models).

**How it showed.** Each restart of a host left 18 to 76 messages with no frame of any kind at its desks, although the crane counted them as received. A takeover left about 160.

**Cause.** A desk that followed its crane joined as a new one does, from the present message on.

**Fix.** That of [CT1](CT1-a-takeover-cuts-off-messages-with-no-number.md): the desk finds the gap in the crane's count. All three scripts hold with it, and needed no other change.

**Cost.** Those messages are numbered, and not delivered. The crane's `received` is still its host's word.

**Tests.** `what_a_takeover_cuts_off_gets_numbers_at_a_desk`, and `so_does_what_a_drain_a_take_and_a_restart_cut_off`.
