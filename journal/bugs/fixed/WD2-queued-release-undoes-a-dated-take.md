# WD2. A queued release with no date undoes a later, confirmed take that has a date

Status: fixed

**Found by** the outside test of the last fixes of releases (a model).

**How it shows.** A host is paused for 1.3 s. A release with no date waits at its API, and behind it a take with a date from 0.7 s later. Both can get 200, and the crane is released: 6 of 6 rounds, and 5 of 6 on c538f867.

**Cause,** by reading. That of [VH3](VH3-queued-release-undoes-a-later-take.md): `release_these` dated a queued release by its accept.

**Fix.** The kernel runs while the process is stopped, and `TCP_INFO` says when a connection's first bytes came. A queued release counts as given then. So does any command whose wait was too short to be noticed.

**Not covered.** The kernel dates no connection of a Unix socket, so a release there counts as given when the pause ends. Its request needs no handshake, so it comes first, and the take fails.

**Test.** `a_release_with_no_date_that_has_waited_leaves_a_later_take_alone`. It failed before the fix.
