# VF1. An old command at a frozen host undoes a later one

Status: open

Found by the outside test of the fixes of control and the tunnel (a model).

**How it showed.** An undated assignment or release that was given while the machine stood still connected after a later assignment was confirmed, and undid it.

**Cause.** Both assignments counted from the stall's start, so they tied. A release ignores the stall.

**Fix of a part.** The board also keeps the latest time at which an assignment can have been given. So for a few seconds after a stall, a second undated assignment of a desk fails as `too_old`. Only the finder's script checks this.

**Still open.** The old release, which leaves the crane standing. To date it from the stall would refuse a new release too, and the desk would drive on. By reading, also commands at two hosts, and a later assignment that connects just as the host wakes.

**Test.** [Its script](../../../tests/open-bugs/desks/vf1-old-command-at-a-frozen-host-undoes-a-later-one.py) is expected to fail.
