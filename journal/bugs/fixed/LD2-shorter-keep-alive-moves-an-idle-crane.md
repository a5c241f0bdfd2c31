# LD2. A crane that restarts with a much shorter `keep_alive` goes to its standby

Status: fixed

Found by the outside test of control (a model), as a lead.

**How it showed.** An idle crane was killed, and started with a `keep_alive` of 100 ms in place of 5 s. Its standby then had it, although the controller was sound.

**Cause.** The controller misses the crane only when the old keep-alive is overdue. `Responder::silence` counted from the new one.

**Fix.** The crane's record in memory has the longest interval that its controller may still expect, and the silence counts from that.

**Test.** `handover-ld2` of the system tests. It failed before the fix.
