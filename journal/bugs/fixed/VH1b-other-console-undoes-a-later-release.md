# VH1b. Another console's `take_waiting` undoes a release, because of a take that came before it

Status: fixed

Found with the fix of [VH1](VH1-earlier-take-ends-a-later-release.md), on real processes.

**How it showed.** South is cut off, and north takes. South releases, which is not confirmed. The crane boots and hears that release. North then starts with `take_waiting`, and gets the crane. It came with RC4's fix.

**Cause.** A later term was taken for a later take. That is sure only if the release was confirmed.

**Fix.** The console saves whether its release was confirmed. If not, it adopts the term of a Wait that says `ended`, and the crane then obeys the release.
The crane saves the id of the release that last stopped it. So a release that arrived, and whose answer was lost, still ends with the next take.

**Cost.** If a release that never arrived did come before the take, the booted crane needs a take that it could do without. So it does if the answer was lost and the crane has saved another id: its line has room for only one, and an odd one keeps the place.

**Tests.** `a_saved_release_that_was_not_confirmed_stops_a_booted_crane_in_spite_of_an_earlier_take`, and in virtual time `another_console_gets_a_booted_crane_only_if_a_take_is_known_to_have_followed_the_release`. Both failed before the fix.
