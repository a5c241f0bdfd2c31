# WD2. A queued release with no date undoes a later, confirmed take that has a date

Status: open

**Found by** the outside test of the last fixes of releases (a model).

**How it shows.** A host is paused for 1.3 s. A release with no date waits at its API, and behind it a take with a date from 0.7 s later. Both can get 200, and the crane is released: 6 of 6 rounds, and 5 of 6 on c538f867. Give every request `listed_at`, as the `hawser` commands do.

**Cause,** by reading. That of [VH3](../limits/VH3-queued-release-undoes-a-later-take.md): `release_these` dates a queued release by its accept.

**Fix.** No time. To try: fail the release if a take's date lies within its own span.

**Test.** Its script is expected to fail.
