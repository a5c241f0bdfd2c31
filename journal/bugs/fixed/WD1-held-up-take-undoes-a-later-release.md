# WD1. A held-up take with no date undoes a later, confirmed release

Status: fixed

**Found by** the outside test of the last fixes of releases (a model).

**How it showed.** A take's SYN was dropped while the host stood still, and its repeat queued behind a later release. The take won in 6 of 6 rounds, and in none on the build before.

**Cause.** VH3's fix took the order of the accepts for the order in which commands were given.

**Fix.** That fix is undone, since VH3 only stops a crane.

**Cost.** [VH3](VH3-queued-release-undoes-a-later-take.md) stayed open until every take had a date.

**Test.** `a_take_with_no_date_that_has_waited_undoes_no_later_release`. It fails if a queued take counts as given when it connected.
