# VG10. Each release of a desk gives an incident and an alert

Status: fixed

Found by the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** With every application listening, each `hawser desk release` logged an incident `undelivered` at the crane and at the desk, and both then said `deadline_missed`.

**Cause.** A release ends the epochs at once, so their unchecked last messages are named `late`. The recorder took every `late` for a slow application.

**Fix.** Messages that a gateway or a tunnel names late because of the clock bound are counted apart, and are no evidence against the application.

**Test.** `the_application_is_not_blamed_for_messages_whose_age_was_not_proven`, run only with the fix. The finder's script had six `undelivered` before it, and has six `unknown`.

**Second fix.** The connection counts the changes of its epochs' origins. A short incident across one, with nothing missed but messages that had arrived, has the cause `handover`, for every adapter. `a_change_of_desks_explains_the_messages_that_it_names_late_and_no_others` was run only with the fix.

**Third fix.** On a connection through a switchboard, what is named late within a second of a stream's new epoch, or of a desk's leaving one, is `unchecked`: neither missed nor taken. So there is no alert, no incident and no bad second. The application is still told.
A trial counted them as `doubtful` in the step in which the origin changed. That left the second `bad`, and missed rings, linked programs and a desk that goes to another host, whose counts come in other steps.

**Cost.** A message that really is late in that second is not counted as missed either. `hawser_delivery_failures_total` has it.

**Tests.** `a_change_of_desks_raises_no_alert`, `a_change_of_desks_excuses_no_other_miss`, `a_change_of_desks_is_no_miss_at_the_crane_or_at_the_desk`.
