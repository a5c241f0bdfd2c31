#!/usr/bin/env python3
"""A direct drive runs for 20 s, and then the crane is cut off for 2 s. MISSED is many times the true share.
--control drives through the host."""

import sys

from monitored import Watched

from rig import A, crane, desk, main, now, sleep

D, K = desk(1), crane(1)
DIRECT = [1, 2] if "--direct" in sys.argv else []


def play(control):
    p = Watched({A: [1]}, desks=[1], direct=[] if control else [1]).up()
    t = p.seat(A, 1, 1).ended
    sleep(20), p.outage(p.ways(K), 2), sleep(5)
    true = max(sum(it[1] for it in p.gaps(n, t, 0.05)) for n in (D, K)) / (now() - t)
    view = p.view()
    print(p.hawser("status", "--fleet", "fleet").stdout, f"true share {true:.3f}", view)
    return (view[3] - true) * (
        now() - t
    ) > 2 and f"the applications missed {true:.1%}, and the status says {view[3]:.1%}"


main(play, 90)
