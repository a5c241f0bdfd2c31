# RC6. A held release beats a later take at the same console

Status: fixed

Found by the third outside test of the core (a model).

**How it showed.** At a paused console, a take that was given 0.6 s after a release failed, and the crane stayed released.

**Cause.** The runtime, the console's connection and the crane each dated the release: by when it was given, when it began and when it arrived. A take was also refused while a release was under way.

**Fix.** [One type at the console orders its commands](../../decisions/order-of-commands.md#one-owner-at-each-end). A later take replaces a release that is under way, and an earlier release does not end a take. The crane leaves a console's own release out of the age that it tells that console, and dates it for the others by the age that it carries.

**Cost.** 16 bytes in a Release frame and in a *watch*. A crane of c538f867 ignores them, so there such a take can still fail.

**Tests.** `a_take_follows_an_earlier_release_of_its_console_that_is_still_under_way`, `an_earlier_release_does_not_end_a_take_that_is_under_way` and `a_release_that_arrives_late_counts_from_when_it_was_given`. All failed before the fix.
`a_backup_with_a_release_that_was_not_confirmed_undoes_no_later_take` once failed in CI. That its cause is this one is only from reading.
