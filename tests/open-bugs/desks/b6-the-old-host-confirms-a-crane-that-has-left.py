#!/usr/bin/env python3
"""A crane and its desk move to the other centre. Three seconds later the old host is asked to let another desk watch
that crane. It must refuse, and leave that desk as it is. The control moves the desk a second after the crane."""

from rig import Terminal, crane, desk, main, need, now, sleep


def play(control):
    t, breaches = Terminal().start(), []
    for number in 1, 2:
        t.flow(crane(number), "video")
    t.flow(desk(2), "commands")
    for old, new in [("north-1", "south-1")] * 3:
        t.must(t.ask(old, "POST", f"/v1/cranes/{crane(1)}/take"))
        sleep(1)
        for number in 1, 2:
            t.must(t.assign(old, desk(number), crane(number)))
        t.must(t.ask(new, "POST", f"/v1/cranes/{crane(1)}/take"))
        sleep(1 * control)
        t.must(t.assign(new, desk(1), crane(1)))
        sleep(3)
        need(t.ask(old, "GET", f"/v1/cranes/{crane(1)}").get("state") == "taken", "the old host has not heard of it")
        began, answer = now(), t.assign(old, desk(2), crane(1), "watch")
        sleep(1.5)
        frames = [it.kind for it in t.got(desk(2), "video", began, None) if it.epoch.startswith("0001")]
        print(answer["status"], answer.get("error"), "; the desk's frames of that crane:", frames[:6])
        if answer["status"] == 200 and "message" not in frames:
            told = "link_down" if "link_down" in frames else "no link_down"
            breaches.append(f"confirmed by a host that lists the crane as taken; the desk has no video, and {told}")
    return breaches


main(play)
