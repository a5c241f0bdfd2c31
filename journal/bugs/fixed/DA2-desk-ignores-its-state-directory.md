# DA2. Desk ignores its state directory

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A desk whose file was on a read-only mount restarted, and its player kept the old crane's picture.

**Cause.** The source was always saved in the default directory.

**Fix.** It goes to the `state_directory` that a host's entry names. What is in the default one is still read.

**Test.** `the_source_is_kept_in_the_named_state_directory_and_outlasts_an_old_or_empty_disk`. It failed before the fix.
