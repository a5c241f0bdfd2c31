# KD13. A command counts from before its request came

Status: fixed

Found by the outside test of the fixes of compare-and-set (a model), on real processes. A run of the API's tests with stops found the second case.

**How it showed.** A client connected 0.7 s ahead. Its bare release was `too_old` after an assignment that was confirmed meanwhile. Its dated one was confirmed, and an assignment that was listed before it was sent then gave control again.
And for up to 5 s after any stall of a second, a bare release was `too_old` after each new assignment. A trace of 77 refusals under stops showed no other cause.

**Cause.** A command was dated by its connection, and each connection after a stall was taken to be as old as that ([VF1](VF1-old-command-at-a-frozen-host-undoes-a-later-one.md)).

**Fix.** The listener also watches for the request's first bytes, which the kernel dates. A command counts from then, less its client's wait for the handshake, so one that has waited at a paused host is still old (XD1).
A stall counts against it only if its SYN can have been lost: not if the kernel has dated it in the middle of the stall, the client is on the same machine, or its connection has been idle since.

**Cost.** Six system calls and a buffer of 8 KiB for each request. A release that a proxy on the host's machine has held up counts as new.

**What no fix can mend.** After a stall of a second, a new connection from another machine looks the same whether its first SYN was lost in the stall or not. To let a bare release win then brings VF1 back. It is still refused, with no effect, and a dated one is not.

**Tests.** The three in `program/api/arrivals.rs`, which failed before, and those of `arrival.rs`.
