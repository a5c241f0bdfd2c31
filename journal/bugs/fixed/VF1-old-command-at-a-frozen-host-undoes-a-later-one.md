# VF1. An old command at a frozen host undoes a later one

Status: fixed

Found by the outside test of the fixes of control and the tunnel (a model).

**How it showed.** An undated assignment or release that was given while the machine stood still connected after a later assignment was confirmed, and undid it.

**Cause.** After a stall, a command with no date may be old or new. Each kind of command took one end of that time for the truth.

**Fix.** Each has its earliest and its latest time, and undoes only what certainly came before it. That holds for assignments and releases of desks, at a desk between its hosts, and for the release of a crane.

**Cost.** For up to 5 s after a stall of a second, a release with no date fails with `too_old` if an assignment or a take has come since the stall. The desk then drives on. A release with `listed_at` works, and the `hawser` commands give that.

**Test.** `a_release_that_may_have_waited_for_a_frozen_host_undoes_no_assignment_or_take_unless_it_has_a_date`. It was run only with the fix; the finder's script failed without. Two hosts that both stand still have no test.
