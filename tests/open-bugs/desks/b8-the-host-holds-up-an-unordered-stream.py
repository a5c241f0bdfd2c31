#!/usr/bin/env python3
"""An unordered stream loses 2% on the way to the host, and goes on to a desk 5 ms away on a clean path. A lost message
must hold up no other, and the clean path must lose next to none. In the control nothing is lost."""

from rig import Terminal, crane, desk, main, need, sleep


def play(control):
    t = Terminal(cranes=1, desks=1, desk_delay=0.005)
    t.inventory["clock_error"] = "100us"
    t.inventory["stream"][0].update(delivery="unordered", policy="copies")
    t.start()
    t.must(t.assign("north-1", desk(2), crane(1), "watch"))
    t.wires["fibre"].loss, t.loop.lag = 0 if control else 0.02, 0
    t.flow(crane(1), "video", 500)
    sleep(8)
    t.flowing[crane(1), "video"], t.wires["fibre"].loss = None, 0
    sleep(0.5)
    sent = len(t.sent[crane(1), "video"])
    ages = [it.t - it.sent for it in t.got(desk(2), "video")]
    held, lost = sum(it > 0.03 for it in ages), sent - len(ages)
    print(
        f"of {sent}, {lost} are lost, and {held} took over 30 ms on a way of 13; the rig lagged {t.loop.lag * 1e3:.0f} ms"
    )
    breaches = [f"{held / sent:.0%} were held up"] * (held > 0.1 * sent)
    breaches += [f"{lost / sent:.1%} are lost, where the path loses 2%"] * (lost > 0.05 * sent)
    need(not breaches or t.loop.lag < 0.1, "this machine has stalled")
    return breaches


main(play)
