# LD1. A release waited for a whole reload, while the new connection drove the crane

Status: fixed

Found by the outside test of control (a model), as a lead.

**How it showed.** A reload restarted two cranes' connections, and one crane was cut off. The other got 2 commands that were written after its release was given.

**Cause.** A command for a peer that was missing waited for the end of the reload, and before that for the outcomes of its other cranes.

**Fix.** It starts for each peer within a millisecond of that peer's start, and only then awaits any outcome.

**Test.** `handover-ld1` of the system tests. It failed before the fix.
