# H7. A take succeeds and does nothing

Status: fixed

**How it showed.** The answer to an earlier take was held up, and confirmed a second one. Another console had the crane by then, and kept it.

**The cause.** A session's first control packet was proof, however old.

**The fix.** A take first ends a session that is not confirmed.

**The test** is `a_take_is_not_confirmed_by_the_answer_to_an_earlier_one`. It fails without the fix.

**The first case** (`cases.py H7`) passes.

**The cost.** A take that comes during a handshake starts that again.

## The attack

A separate review covered the fix and its tests, and ran those again, but played no new case. It showed no fault.
