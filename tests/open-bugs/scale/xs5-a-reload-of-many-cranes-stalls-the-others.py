#!/usr/bin/env python3
"""XS5. A reload that changes many cranes stalls those that it does not change for over 20 ms.

A host has 1,000 mostly idle cranes on one core, which is slowed until they use half of it. A reload lowers the path's `rate`
for half of them. Eight of the others have commands. With --control it lowers the rate of 16.
"""

from rig import CONTROL, Port, gaps, main, now, say, sleep, slow_core

CRANES = 1000
BUSY, CHANGED = range(1, CRANES // 2, 64), 16 if CONTROL else CRANES // 2


def play():
    top = 'take_waiting = true\ntakeover_after = "500ms"\nkeep_alive = "1s"'
    port = Port(CRANES, 0, {"h1": f"1-{CRANES}"}, {"h2": f"1-{CRANES}"}, top=top, bundle=64)
    port.own_cores(h1=1, h2=2)
    port.start_all()
    port.wait("the start", lambda: port.states("h1")["own"] + port.states("h2")["own"] == CRANES)
    assert port.hawser("h1", "take", "--taken").returncode == 0
    port.video(BUSY, 100)
    port.commands(BUSY, 100)
    sleep(6)
    slow_core(port.cores["h1"][0], max(0, 1 - 2 * port.load(2)["h1"]))
    sleep(2)
    assert port.states("h1")["own"] == CRANES
    parts = port.files["h1"].read_text().split("[[peer]]")
    port.files["h1"].write_text(
        "[[peer]]".join(parts[:-CHANGED] + [it.replace("45Mbit", "40Mbit") for it in parts[-CHANGED:]])
    )
    mark, began = port.apps.mark(), now()
    assert port.hawser("h1", "reload").returncode == 0
    took = now() - began
    sleep(4)
    longest, moved = max(gaps(port.apps.rows(mark), BUSY, began, now() - 0.2).values()), port.states("h2")["own"]
    say(
        f"the reload took {took:.1f} s; the unchanged cranes had no command for up to {longest:.2f} s; the standby has {moved} cranes"
    )
    return (
        longest > 0.03 or moved
    ) and f"a reload stopped other cranes' commands for {longest:.2f} s, and gave {moved} cranes to the standby"


main(play, 150)
