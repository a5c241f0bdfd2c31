# VC3. The crane forgot an ended flow, and an old write reached the PLC

Status: fixed

Found by the outside test of the fixes of readers and sockets (a model).

**How it showed.** North's host booted, south used the tunnel, and north took the crane back. The PLC got a write of 158 s ago, which a panel had repeated all the time.

**Cause.** The crane counted the time in which it could not hear a console as silence of that console's flows.

**Fix.** Each console has a clock for silence. Only its own packets advance it, and never across a change of control or a new epoch. This replaces the renewal of flows at each change.

**Cost.** An absent console's flows stay in the table. Its bound still holds, so over 8,000 other flows can push them out.

**Test.** `a_crane_forgets_no_flow_of_a_console_that_it_cannot_hear`. It failed before the fix.
