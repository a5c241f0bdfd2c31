#!/usr/bin/env python3
"""UA3. Each message is delivered or reported by its number, "whichever hop has lost it" (desks.md).

A desk drives while its host reloads the commands' deadline. With --control it reloads the video's.
"""

from rig import Terminal, crane, desk, main, sleep


def play(control):
    t = Terminal(cranes=1, desks=1, watchers=0, desk_delay=0.015)
    for it in t.inventory["stream"]:
        it["deadline"] = "300ms"
    t.start()
    name, source, sink = "commands", desk(1), crane(1)
    t.must(t.assign("north-1", source, sink))
    t.flow(source, name, 200)
    sleep(0.4)
    t.inventory["stream"][not control]["deadline"] = "301ms"
    t.write_files()
    t.reload("north-1")
    sleep(1.2)
    t.flowing[source, name] = None
    sleep(0.7)
    t.must(t.assign("north-1", source, sink))
    sleep(0.5)

    def count(node, event):
        return sum(it["count"] for it in t.log(node, event) if it.get("stream") == name)

    numbered = len(t.sent[source, name]) - count(source, "refused")
    told = len(t.got(sink, name)) + sum(it.value for it in t.got(sink, name, kind="lost"))
    told += count(sink, "lost_after_end")
    return [f"{sink} has accounted for {told} of {numbered}"] * (told < numbered)


main(play)
