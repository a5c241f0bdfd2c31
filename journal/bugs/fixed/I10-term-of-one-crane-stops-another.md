# I10. Term of one crane stops another

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A reload pointed a console at another crane with the same id, which threw its controller out.

**Cause.** The console told that crane the first one's term.

**Fix.** A remembered or saved record counts only if it names one of the crane's keys.

**Test.** `a_console_that_is_pointed_at_another_crane_with_the_same_id_does_not_stop_that`. It failed before the fix.
