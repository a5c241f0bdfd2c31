# TA9. A desk's steady latency vanished while its crane had a shorter deadline

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** With a latency of 150 ms, and deadlines of 200 ms at the crane and 400 ms elsewhere, messages left 8 to 13 ms old.

**Cause.** The host kept the shorter deadline by dating messages back (B4), and the desk took that for their age.

**Fix.** The onward epoch agrees on no longer a deadline than its source has, and is opened anew if that changes. Messages keep their true times, and the dating back is gone. They now leave 141 ms old.

**Cost.** A change of the crane's deadline can give its desks one more epoch, which is empty. A deadline that is too short for the latency is refused, as it is with no switchboard; that was not played.

**Test.** `a_desks_steady_latency_holds_while_its_crane_has_a_shorter_deadline`. It failed before the fix.
