# RC6. A held release beats a later take at the same console

Status: open

Found by the third outside test of the core (a model).

**How it showed.** At a paused console, a take that was given 0.6 s after a release failed, and the crane stayed released.

**Cause.** The release counts from when it begins, and a take does not wait for a release that is under way.

CI once failed in the same way with no pause: a console had just started, and was repeating its release. That the cause is the same is only from reading. `a_backup_with_a_release_that_was_not_confirmed_undoes_no_later_take` was the test, and it then passed 144 of 144 runs. RC5's fix may have opened that race, since a crane now dates such a release by its arrival.

**Still open.** The take reports its failure, and the crane stands still.

**Test.** [Its script](../../../tests/open-bugs/control/rc6-held-release-beats-a-later-take.py) is expected to fail.
