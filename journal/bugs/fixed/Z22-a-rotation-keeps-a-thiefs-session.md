# Z22. A rotation keeps a thief's session

Status: fixed

Found by a review of the manual, the tests and the journal (a model).

**How it showed.** An end that had only the old key kept its session through all three steps of a rotation.

**Cause.** A session did not know which keys had made it.

**Fix.** It does now. From the second step on, each end proves the new keys in its control packets. An end that drops the session's keys ends it, unless it has such a proof. It also drops the offers that those keys have made.

**Cost.** 18 bytes in each control packet between the second and the third step. An end of 0.3 sends no proof, so its epochs end at the last step.

**Test.** `whoever_has_only_the_old_key_loses_its_session_with_the_last_step`.
