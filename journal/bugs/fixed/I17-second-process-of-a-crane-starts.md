# I17. Second process of a crane starts

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A crane's file started by hand beside its service.

**Cause.** Both locks were in directories that the two do not share.

**Fix.** One lock for the host, which [only a holder of the key can claim](../../decisions/both-ends-keep-a-release.md).

**Test.** `a_second_process_of_a_crane_does_not_start_with_other_directories`. It failed before the fix.

**Not covered.** Processes in different pid namespaces have only the old locks.
