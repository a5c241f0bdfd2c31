#!/usr/bin/env python3
"""WB2. A crane restarts cleanly while its desk is cut off. Each command must get its number there.

With --control there is no cut.
"""

from rig import Terminal, crane, desk, main, sleep


def play(control):
    t = Terminal(cranes=1, desks=1, watchers=0, desk_delay=0.015)
    for it in t.inventory["stream"]:
        it["deadline"] = "300ms"
    t.start()
    name, source, sink = "commands", desk(1), crane(1)
    t.must(t.assign("north-1", source, sink))
    t.flow(source, name)
    sleep(0.5)
    t.wires["wan"].is_cut = not control
    sleep(0.2)
    t.signal(sink, "TERM")
    t.run(sink)
    sleep(1)
    t.wires["wan"].is_cut = False
    sleep(1)
    t.flowing[source, name] = None
    sleep(0.3)
    t.must(t.assign("north-1", source, sink))
    sleep(1.2)

    def count(node, event):
        return sum(it["count"] for it in t.log(node, event) if it.get("stream") == name)

    numbered = len(t.sent[source, name]) - count(source, "refused")
    told = (
        len(t.got(sink, name)) + sum(it.value for it in t.got(sink, name, kind="lost")) + count(sink, "lost_after_end")
    )
    return [f"{sink} has accounted for {told} of {numbered}"] * (told != numbered)


main(play)
