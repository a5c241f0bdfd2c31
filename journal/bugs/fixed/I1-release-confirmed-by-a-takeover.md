# I1. A release succeeds while another console drives

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A release was lost in an outage, a standby took over, and the command succeeded. In another run a restarted standby's release stopped the crane, and said "not in control".

**Cause.** The outcome went by whether the console had believed that it was in control.

**Fix.** 9c558a2c had already made another controller a failure, and the script held there. The opposite error remained, also for a release that is given again. `Candidate::may_control` now holds from a start or an accepted offer until the crane names another controller or none. A release succeeds if the answer that ends it names none.

**What stays open.** The crane does not say whose release it was. If a standby takes and releases in between, the command succeeds, and the crane does obey nobody.

**Tests.** `a_release_that_stops_the_crane_succeeds_at_any_moment_of_a_standbys_restart` and `a_release_that_is_given_again_succeeds_when_it_arrives` failed before. `a_release_fails_if_a_standby_has_taken_over_before_it_arrives` passed already.
