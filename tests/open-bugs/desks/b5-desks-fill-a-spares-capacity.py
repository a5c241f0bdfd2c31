#!/usr/bin/env python3
"""A spare has a capacity of 2, controls no crane, and is a host of three desks. A drain must give it the two cranes.
In the control the desks are connected only to the other centre."""

from rig import Terminal, hawser, main, sleep, wait


def play(control):
    t = Terminal()
    t.inventory["centre"]["south"]["capacity"] = 2
    for group in t.inventory["desks"] if control else []:
        group["centres"] = ["north"]
    t.start()
    sleep(1)
    done = hawser("drain", "--host", "127.0.4.1:9743", "--wait", "8s")
    print(done.stdout + done.stderr, end="")
    states = lambda: [it["state"] for it in t.must(t.ask("south-1", "GET", "/v1/cranes"))["cranes"]]  # noqa: E731
    has_both = wait(lambda: states() == ["own"] * 2, 2)
    return [] if has_both else [f"the spare has room for both cranes, but they are {states()}"]


main(play)
