#!/usr/bin/env python3
"""LD8. A `desk` line gives the cause of the change (log.md)."""

from rig import Terminal, crane, desk, main


def play(control):
    """A desk is stopped while it has a crane. In the control it has none."""
    t = Terminal(cranes=1, desks=1, watchers=0).start()
    if not control:
        t.must(t.assign("north-1", desk(1), crane(1)))
    t.signal(desk(1), "TERM")
    return [f"its host runs on: {it}" for it in t.log(desk(1), "desk") if it["cause"] == "host_gone"]


main(play)
