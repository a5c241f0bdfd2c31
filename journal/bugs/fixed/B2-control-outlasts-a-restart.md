# B2. Control outlasts a restart of a crane that refused the command stream

Status: fixed

**Found by** the outside test of desks (a model).

**How it showed.** A roll-out renamed the command stream, and reached the crane last, by a restart. The crane then obeyed the desk with no new assignment, in 5 of 5 runs.

**The cause.** The only sign that a crane had gone was the end of an open epoch, and a refused stream has none. A refusal also outlasted a renewal, so an old one confirmed a new assignment.

**The fix.** The runtime tells each adapter that a session has ended, before any event or feed of the next. The board ends control then, whatever streams the crane has. A refusal, and being heard, count only in their session, and each assignment needs a new refusal.

**The cost.** An assignment waits a round trip for a refused stream too.

**The test** is `a_restart_ends_control_although_the_crane_had_refused_the_commands`, in `program/api/desks.rs`.
