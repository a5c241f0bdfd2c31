# LD3. A controller in a loop of crashes kept its crane

Status: fixed

Found by a review of the leads of control (a model).

**How it showed.** With `takeover_after` and a sound standby, 34 of 611 commands arrived.

**Cause.** Each new session ended the silence. Only the controller counted a series of short failures, and a crash lost that count.

**Fix.** The crane counts the silence before each new session, by the rule that a controller has for its stalls (`connection/lost_time.rs`). It acts from the fifth restart of a series. It keeps one count for each standby, and drops it if that one stalls, is not heard, or restarts. A restart shows as a new Initiation, so the wire is unchanged.

**Cost.** Five quick restarts by hand can also move the crane. A loop that costs under a fifth of the time moves nothing.

**Tests.** `a_controller_in_a_loop_of_crashes_loses_the_crane_to_the_first_standby_that_is_not` failed before the fix. `a_loop_of_crashes_at_all_consoles_or_at_the_crane_moves_nothing` and `crashes_that_cost_under_a_fifth_of_the_time_move_nothing` guard the other side. All run in virtual time.
