#!/usr/bin/env python3
"""XS7. When many idle cranes come back together, as after a power cut, the cranes that have run throughout lose commands.

A host has 1,333 cranes, and its core is slowed until they use 0.6 of it. Eight have commands. 1,269 others are killed, and started again.
The host, the relay and the eight have cores of their own. With --control only 64 are killed.
"""

from rig import CONTROL, DESK, Port, crane, delivered, gaps, main, now, option, say, sleep, slow_core, timeline

CRANES, BUSY = option("cranes", 1333), range(1, 64, 8)


def play():
    port = Port(CRANES, 0, {"h1": f"1-{CRANES}"}, bundle=64, top=f'keep_alive = "{option("keep-alive", "500ms")}"')
    port.own_cores(h1=1, p0_1=1, crane_0001=1)
    port.start_all()
    port.wait("the start", lambda: port.states("h1")["own"] == CRANES)
    port.video(BUSY, 100)
    port.commands(BUSY, 100)
    sleep(6)
    used = min(port.load(1)["h1"] for _ in range(4))
    slow_core(port.cores["h1"][0], max(0, 1 - used / 0.6))
    others = [it for it in port.files if it.startswith("crane") and it != crane(1)][: 1 if CONTROL else None]
    for name in others:
        port.stop(name)
    sleep(3)
    mark, began = port.apps.mark(), now()
    port.apps()
    for name in others:
        port.start(name)
    sleep(option("seconds", 10))
    lag, rows, end = port.apps(), port.apps.rows(mark), now() - 0.2
    longest = max(gaps(rows, BUSY, began, end).values())
    say(
        f"The host used {used:.2f} of its core before it was slowed. It has {port.states('h1')['own']} cranes now. The applications were held up for {lag:.0f} ms at most."
    )
    say("commands, % in each half second:", timeline(rows, [DESK + it for it in BUSY], began, end))
    say("from those cranes:              ", timeline(rows, BUSY, began, end))
    assert lag < 50, "the applications had too little time"
    missed = 1 - min(delivered(rows, sources, began, began + 2) for sources in (BUSY, [DESK + it for it in BUSY]))
    return (
        missed > 0.001
        and f"cranes that ran throughout missed {missed:.1%} in the first two seconds, with gaps of up to {longest:.2f} s"
    )


main(play, 150)
