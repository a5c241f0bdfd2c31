# UG2. A reload does not change a desk's route

Status: fixed

It was first recorded as VW3. Traced by [the trial of the upgrade](../../runs/release-0.4.md). It came with the direct drive, and no release had it.

**How it showed.** The desks got `route = "direct"` by a reload, and were assigned again. They still drove through their host, with no error, and lost 406 ms when it was killed.
After the key was removed again, each assignment failed with "drives directly, and this host's file has no `direct = true`".

**Cause.** There were two. A desk's note has its route, but was sent only when its claim changed, so the hosts kept the old one. And the same desk, crane and mode counted as a repeat, which keeps the route.

**Fix.** A reload that changes the route or the distance gives the claim a new number, so it is repeated until each host has it. An assignment by another route is no repeat.

**Test.** `a_reload_changes_a_desks_route_and_the_same_assignment_then_takes_it` fails without the fix. It does not play the way back. The trial of the upgrade failed before the fix, and held after it.
