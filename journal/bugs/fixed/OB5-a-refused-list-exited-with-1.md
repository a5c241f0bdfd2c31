# OB5. A refused list exited with 1

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A crane that refused its list at the start exited with 1, after which systemd starts it again for ever.

**Cause.** The exit status looked for a `ConfigError`, but not inside `hawser::Error`.

**Fix.** It looks there too. Errors of that type that may pass are marked as outages, and still give 1: another process with the crane or its directory, a later version's state, and a socket for rings that cannot be opened.

**Cost.** None known.

**Test.** `a_restart_refuses_a_standby_that_has_slid_as_a_mistake_in_the_file`. It failed before the fix.
