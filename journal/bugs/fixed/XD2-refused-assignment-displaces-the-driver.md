# XD2. A refused assignment displaces the driver

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A watcher crashed just as it was given control. The answer was `not_connected`, which promises no effect, but the driver had lost the crane.

**Cause.** The host tried again if the desk had had that crane in any mode, and returned the second try's refusal.

**Fix.** It tries again only if the mode was the same, and only a success takes the place of the first outcome.

**Cost.** Such a command answers `unconfirmed`, so `hawser desk control` does not go on to the next host.

**Test.** `an_assignment_that_has_begun_is_not_reported_as_refused_when_its_desk_goes`.
