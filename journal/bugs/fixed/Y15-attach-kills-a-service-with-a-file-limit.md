# Y15. An attach killed a service with a limit on its files

Status: fixed

Found by the outside test of field conditions (a model).

**How it showed.** The service died when a program took a ring of 16 MiB under a limit of 10 MB.

**Cause.** Shared memory is a file, and the kernel answers one over the limit with SIGXFSZ.

**Fix.** The limit is read first, and the refusal names it.

**Cost.** None.

**Test.** `a_ring_beyond_the_services_limit_on_files_is_refused_by_name`. It failed before the fix.
