# QM13, QM14 and QM19. The list of stolen machines had holes

Status: fixed

Found by the outside test of monitoring and deploying (a model), on machines with systemd. They were left by QO11's fix.

**How it showed.** A thief got new keys if its crane had left the inventory in the same edit, after a restore with `--adopt`, or once its centre was renamed.

**Cause.** The list had the paths of this run's files, and only a run with a ledger wrote it.

**Fix.** It has names, from the thefts alone. A run that knows no earlier one lists them all.

**Cost.** After `--adopt`, the operator deletes those that have been replaced.

**Test.** `a_stolen_crane_is_listed_also_if_it_has_left_the_fleet_or_the_list_is_lost`.
