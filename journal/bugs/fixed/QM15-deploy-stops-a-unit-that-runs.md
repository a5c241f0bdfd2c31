# QM15 and QM18. Deploying stopped a sound unit in two more ways

Status: fixed

Found by the outside test of monitoring and deploying (a model), on machines with systemd. QO10's fix brought the first, and QO9's left the second.

**How it showed.** A unit that ran without being enabled was stopped when it refused a file. So was a host of a renamed centre that was called by its address.

**Cause.** `start_on` asked only whether the unit was enabled, and `deploy` looked for the file's old path.

**Fix.** The first also asks whether it runs, and the second goes by the machine's name.

**Cost.** None.

**Test.** `one_that_runs_is_not_stopped_for_refusing_its_file`, and the finder's scripts.
