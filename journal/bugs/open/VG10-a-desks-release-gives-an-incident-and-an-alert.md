# VG10. Each release of a desk gives an incident and an alert

Status: fixed in part

Found by the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** With every application listening, each `hawser desk release` logged an incident `undelivered` at the crane and at the desk, and both then said `deadline_missed`.

**Cause.** A release ends the epochs at once, so their unchecked last messages are named `late`. The recorder took every `late` for a slow application.

**Fix.** Messages that a gateway or a tunnel names late because of the clock bound are counted apart, and are no evidence against the application.

**Test.** `the_application_is_not_blamed_for_messages_whose_age_was_not_proven`, run only with the fix. The finder's script had six `undelivered` before it, and has six `unknown`.

**Second fix.** The connection counts the changes of its epochs' origins. A short incident across one, with nothing missed but messages that had arrived, has the cause `handover`, for every adapter. `a_change_of_desks_explains_the_messages_that_it_names_late_and_no_others` was run only with the fix.

**Still open.** Those messages still count as missed, so `deadline_missed` remains, as in c538f867. To leave them out would count unproven messages as good. The real fix is to finish the clock's check of an epoch after the next has begun, and there was no time for it. `a_change_of_desks_raises_no_alert` is the expected failure.
