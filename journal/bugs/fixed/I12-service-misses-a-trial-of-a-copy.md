# I12. Service misses a trial of a copy

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A copy of a crane's file was run by hand, and released. The service then obeyed its old controller.

**Cause.** The trace was named by the file's path and the peer's name.

**Fix.** A second trace goes by the key and the id. The copy in memory grants nothing if that trace is missing or spoilt, which also mends the rest of H21.

**Cost.** A local user who spoils the trace can make the crane's next start need a take.

**Test.** `a_service_undoes_no_release_by_a_trial_with_another_file_or_name_even_if_the_traces_are_spoilt`. It failed before the fix.

**Not covered.** A local user can put an earlier trace back, and so hide a trial from the service.
