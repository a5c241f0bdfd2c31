#!/usr/bin/env python3
"""VI3. The receiver names "messages that were sent but never heard of" with `lost_after_end` (log.md).

A desk is killed in a cut, and returns when another has its crane. Its commands are judged at the crane.
With --control nobody is killed.
"""

from rig import Terminal, crane, desk, main, need, sleep


def play(control):
    t = Terminal(cranes=1, desks=2, watchers=0, desk_delay=0.015).start()
    name, source, sink, wire = "commands", desk(1), crane(1), t.wires["wan"]
    t.must(t.assign("north-1", desk(1), crane(1)))
    for index in range(150):
        wire.is_cut = index >= 100
        t.write(source, name)
        sleep(0.01)
    sleep(0.1)
    if not control:
        t.signal(source, "KILL")
    sleep(0.3)
    wire.is_cut = False
    sleep(1)
    t.must(t.assign("north-1", desk(2), crane(1)))
    if not control:
        t.run(source)
    sleep(1)
    t.must(t.assign("north-1", desk(1), crane(1)))
    sleep(1.5)
    need(not t.log(source, "refused"), "the sender has refused some")
    for node in "north-1", sink:
        for it in t.log(node, "epoch_ended", "lost_after_end"):
            if it["stream"] == name and (it.get("next") or it.get("count")):
                print(node, *list(it.values())[2:])
    told = len(t.got(sink, name)) + sum(it.value for it in t.got(sink, name, kind="lost"))
    told += sum(it["count"] for it in t.log(sink, "lost_after_end") if it["stream"] == name)
    return [f"{sink} has accounted for {told} of 150"] * (told < 150)


main(play)
