# Y5. A service in a container refused every program from outside

Status: fixed

Found by the outside test of field conditions (a model).

**How it showed.** `attach` failed with "Success (os error 0)".

**Cause.** The kernel gives such a program the process id zero, which rustix takes for an error.

**Fix.** The credentials are read with nix.

**Cost.** None.

**Test.** `a_program_attaches_to_a_service_that_cannot_see_its_process`. It failed before the fix.
