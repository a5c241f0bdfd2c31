# N19. A slower path confirms deliveries that a pause made late

Status: fixed

**How it showed.** Three paths had true claims of `min_delay`. The receiver had a hidden pause of 20 ms, and every route grew at about that time.
On real processes, 110 messages of a steady stream were silently late, by about 2 ms.

**The cause.** A route that covers only part of a pause makes the claims conflict, so the old samples are set aside, and used without their claims.
A slower path's echo was then compared with that sample, but with its claim added. So each pause that was shorter than the claim seemed to be ruled out.

**The fix.** Both sides of the comparison have the claim.

**The test** is `a_pause_in_which_every_route_grows_makes_nothing_silently_late`. Without the fix, three of its eight cases each have over 300 messages silently late.
`random_pauses.rs` could not show this: it changes one path at a time, and excuses a route that grows.
