# XD7. An old assignment with `if_free` gets control

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A dated assignment with `if_free` was held up, while another desk got the crane and was released. It then succeeded.

**Cause.** `if_free` skipped the comparison with the crane's last command, and so did the model's judge.

**Fix.** Both compare. `not_free` still comes before `too_old`.

**Cost.** None.

**Tests.** `an_old_assignment_gets_no_crane_that_a_later_one_has_had_although_that_is_free`. The random stories found it too, once the judge had the rule.
