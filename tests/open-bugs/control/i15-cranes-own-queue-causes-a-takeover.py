#!/usr/bin/env python3
"""A queue on the crane's own radio, which delays both consoles alike, moves the crane from its sound controller to
the standby.

`takeover_after` is 1 s. The queue towards the crane grows to 1.5 s, stands for 8 s and drains. Nothing is lost.
With --control the radio is cut for as long.
"""

from rig import CONTROL, Site, main, now, sleep


def play():
    site = Site()
    site.more["crane"] = "takeover_after = '1s'"
    site.start_all()
    began = now()
    site.link(None, not CONTROL)
    while (time := now() - began) < 14.1:
        for wire in site.wires.values():
            wire.queue = max(0, min(time / 2, 1.5, (14 - time) / 2))
        sleep(0.01)
    site.link(None, True)
    sleep(3)
    changes = [(round(at - began, 1), it) for at, it in site.named[1] if at > began]
    print(
        f"changes of control: {changes}; the crane now obeys {site.obeys()}; the rig's worst stall was {site.loop.worst_stall * 1000:.0f} ms"
    )
    return ["the crane's own bad radio gave it to the standby"] * bool(site.commands(1, "south", began))


main(play)
