# VI2. A confirmed assignment carried nothing, and no message got a number

Status: fixed

Found by the outside test of the fixes (a model).

**How it showed.** The source's deadline was 100 ms, and the far end's steady latency 150 ms. The assignment was confirmed. Of 200 commands or pictures, none was delivered, lost or refused.

**Cause.** Since TA9's fix the onward epoch has the source's deadline, so the far end refuses it. The host took any refusal for "has no such stream", which holds up no assignment.

**Fix.** A queue knows why it is refused. Too short a deadline fails the assignment at once, with the stream's name. If it comes later, it ends control, so the desk refuses further commands.
A stream from the crane keeps its desks, and what waits is numbered once the files agree (by reading). The desk now logs `deadline_too_short` too.

**Cost.** One such stream keeps a desk from being assigned, also where only the host's file is short. The `desk` line has the cause `unconfirmed` or `reloaded`, since a desk of c538f867 could read no new one.

**Tests.** `an_assignment_fails_while_its_source_has_too_short_a_deadline_for_the_far_end` and `control_ends_when_a_crane_takes_a_latency_beyond_its_desks_deadline` failed before the fix. Both forms of the finder's script hold.
