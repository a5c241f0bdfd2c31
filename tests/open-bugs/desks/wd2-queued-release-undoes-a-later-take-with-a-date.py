#!/usr/bin/env python3
"""A release that is held up undoes no later take. North is paused for 1.3 s. A release with no date waits at its
API, and so does a take with a date from 0.7 s later. The release's request comes 0.2 s after its handshake, as if
one segment were lost; with `--prompt`, at once. In the control the take has no date either, which is VH3."""

import sys
from concurrent.futures import ThreadPoolExecutor

from rig import Terminal, crane, main, now, sleep

PATH = f"/v1/cranes/{crane(1)}"


def release(t):
    connection = t.connect("north-1")
    connection.connect()
    sleep(0 if "--prompt" in sys.argv else 0.2)
    connection.request("POST", f"{PATH}/release", "{}")
    return connection.getresponse().status


def play(control):
    t, pool, broken = Terminal(cranes=1, desks=1, watchers=0).start(), ThreadPoolExecutor(), []
    for _ in range(3):
        t.must(t.ask("north-1", "POST", f"{PATH}/take", {}))
        sleep(1)
        listed_at, listed = t.must(t.ask("north-1", "GET", "/v1/cranes"))["listed_at"], now()
        t.signal("north-1", "STOP")
        sleep(0.2)
        first = pool.submit(release, t)
        sleep(0.7)
        body = {} if control else dict(listed_at=listed_at + int((now() - listed) * 1e9))
        take = pool.submit(t.ask, "north-1", "POST", f"{PATH}/take", body)
        sleep(0.4)
        t.signal("north-1", "CONT")
        answers = first.result(), take.result().get("error", "ok")
        sleep(1)
        state = t.ask("north-1", "GET", "/v1/cranes")["cranes"][0]["state"]
        print("the release, the later take, the crane:", *answers, state)
        if state != "own":
            broken.append(f"the last command was the take ({answers[1]}), but the crane is {state}")
        sleep(5)
    return broken


main(play)
