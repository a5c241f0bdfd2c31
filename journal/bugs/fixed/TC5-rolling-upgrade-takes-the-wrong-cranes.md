# TC5. The rolling upgrade's last step took the cranes that a machine stands by for

Status: fixed

Found by the outside test of upgrades (a model).

**How it showed.** At a spare, `hawser take --taken` took every crane from its sound controller. With names it was refused as a usage error.

**Cause.** The command did not know which cranes a console stands by for.

**Fix.** The API's list says `standby`, and `--taken` leaves those cranes out unless they are named, or it has `--all`.

**Test.** `the_last_step_of_a_standbys_upgrade_takes_only_the_cranes_that_it_names`. It was run only with the fix; the finder's script failed without.
