#!/usr/bin/env python3
"""The inventory raises the deadlines from 60 to 150 ms, and the roll-out has reached only the hosts, which come first.
The shorter deadline holds, and the way takes 10 ms, so messages must go on. The control reloads every file."""

from rig import Terminal, crane, desk, main, sleep


def play(control):
    t, breaches = Terminal(cranes=1).start(), []
    for it in t.inventory["stream"]:
        it["deadline"] = "150ms"
    for node in t.write_files():
        if control or node in t.hosts():
            t.reload(node)
    sleep(1.5)
    t.must(t.assign("north-1", desk(1), crane(1)))
    t.flow(crane(1), "video")
    t.flow(desk(1), "commands")
    sleep(3)
    for node, name in (desk(1), "video"), (crane(1), "commands"):
        got, lost = len(t.got(node, name)), sum(it.value for it in t.got(node, name, kind="lost"))
        print(f"{name}: {got} delivered, {lost} lost")
        breaches += [f"only {got} of about 300 messages of {name} have come"] * (got < 150)
    return breaches


main(play)
