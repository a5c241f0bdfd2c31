# A8. A replaced key keeps its session if a second key is listed

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** After the reload, the crane delivered 400 of 400 commands under a key that it no longer listed.

**Cause.** `relisted_like` kept the session if any old key stayed.

**Fix.** A session goes on only if an end's keys are added to, swapped or reduced. One rule, `is_rotation`, judges this end's keys, its peer's and each console's.

**Still open.** A whole rotation keeps the session, whoever has it (Z22).

**Cost.** To replace a second key that was never used restarts the connection too.

**Test.** `a_key_that_is_replaced_in_one_step_loses_its_session_although_a_second_key_stays`.
