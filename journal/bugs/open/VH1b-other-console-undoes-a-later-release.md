# VH1b. Another console's `take_waiting` undoes a release, because of a take that came before it

Status: open; no time

Found with the fix of [VH1](../fixed/VH1-earlier-take-ends-a-later-release.md), on real processes.

**How it shows.** South is cut off, and north takes. South releases, which is not confirmed. The crane boots and hears that release. North then starts with `take_waiting`, and gets the crane. It came with RC4's fix.

**Cause.** `Arbiter::has_ended` takes a later term for a later take. That is sure only if the release was confirmed, and so has its own term.

**A fix to try.** Let the console save whether its release was confirmed. If not, it adopts the term of a Wait that says `ended`, and the crane then obeys the release.
`a_release_that_another_consoles_take_has_ended_does_not_stop_the_crane_after_a_boot` expects the opposite of an unconfirmed release, so it must be replaced.
