# VH6. A two-way client stays at the stand-in address if the server refuses it aloud

Status: fixed

**Found by** the outside test of the fixes of control, tunnels and fleets (a model).

**How it showed.** A server that admits only 127.0.0.1 answered with refusals, and served 0 of 140 polls. The fix of O2 caused it.

**Cause.** Any answer counted as admission.

**Fix.** Every such flow moves after the two minutes.

**Cost.** A server sees those clients change their address once, as at the end of an epoch.

**Test.** `a_flow_with_a_stand_in_gets_the_usual_address_after_two_minutes`. It was run only with the fix.
