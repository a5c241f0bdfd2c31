# PL1. A request that a desk's device has dropped reaches its next crane

Status: fixed

Found by an outside check (a model), on real processes and on both routes.

**How it showed.** A desk stood still until its device's queue was full, and the kernel dropped a new UDP socket's request. The desk took that socket for unused, and passed its repeat to the next crane's PLC.

**Fix.** Every UDP socket that is open at a change is old, whether it has been seen or not.

**Tests.** `a_request_and_a_call_that_the_desk_has_never_seen…` in `program/tunnel/desks.rs`.
