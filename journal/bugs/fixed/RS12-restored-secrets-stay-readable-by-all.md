# RS12. Restored secrets stay readable by all

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** After `git clone`, `fleet.key` and every host's file stayed readable by all.

**Cause.** A run looked only at their text.

**Fix.** Each run gives the secrets in `DIR` mode 600, and warns if others could read one.

**Test.** `a_run_mends_the_modes_of_secrets_and_a_file_that_was_left_empty`.
