#!/usr/bin/env python3
"""UA6. A host's reload ends control only if it adds or removes a command stream (desks.md).

A desk drives while its host reloads the commands' deadline, again and again. With --control it reloads the video's.
"""

from rig import Terminal, crane, desk, main, now, sleep


def play(control):
    t = Terminal(cranes=1, desks=1, watchers=0, desk_delay=0.015)
    for it in t.inventory["stream"]:
        it["deadline"] = "300ms"
    t.start()
    t.must(t.assign("north-1", desk(1), crane(1)))
    t.flow(desk(1), "commands")
    sleep(0.4)
    since = now()
    for count in range(1, 101):
        t.inventory["stream"][not control]["deadline"] = f"{300 + count}ms"
        t.write_files()
        t.reload("north-1")
        sleep(0.4)
        if lines := [it for it in t.log("north-1", "desk", since=since) if it.get("mode") != "control"]:
            return [f"reload {count} has ended control: {lines[0]}"]
    return []


main(play)
