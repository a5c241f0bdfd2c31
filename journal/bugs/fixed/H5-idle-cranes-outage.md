# H5. An idle crane's own restart or outage gives it to the standby

Status: fixed

**How it showed.** With `keep_alive = "5s"`, a live controller lost the crane after the crane had restarted or been cut off.

**The cause.** A standby asks every 250 ms. An idle controller missed a restarted crane only after the crane's `keep_alive`, and after 10 s it called a missing one only at its own. The crane counted all that as silence.

**The fix.** After a start, silence counts from when the crane's first keep-alive was due. A listed console calls a missing crane at least every 250 ms, as a standby does. Neither rule needs the other end's `keep_alive`.

**The test** is `an_idle_cranes_own_restart_or_outage_is_no_reason_for_a_takeover`. It fails without either rule.

**The first cases** (`cases.py H5`) pass.

**The cost.** If the controller is dead when the crane restarts, the takeover comes one `keep_alive` later. With a long `keep_alive`, a console sends more to a crane that is switched off.

## The attack

A separate review covered the fix and its tests, and ran those again, but played no new case. It showed no fault.
