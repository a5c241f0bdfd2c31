# RC1. An earlier assignment beat a later release

Status: fixed

Found by the outside test of clients' records (a model).

**How it showed.** An assignment was held up, and a release of its desk was given 0.6 s later. The desk then drove the crane, whichever came first.

**Cause.** The API noted when an assignment came, and nothing of a release.

**Fix.** The switchboard keeps when each desk's last command was given, and refuses an older one.

**Cost.** Commands within 100 ms may count in either order.

**Test.** `a_release_beats_an_earlier_assignment_whichever_comes_first`. It failed before the fix.
