# E16. Forked worker locks the crane out

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A crane's program with a forked worker was killed, and could not start again.

**Cause.** The worker had inherited the locked files.

**Fix.** The child of a `fork` lets go of them, as it does of sockets.

**Test.** `test_a_child_keeps_no_lock_of_its_parents_crane`, in Python.
