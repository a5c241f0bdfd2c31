#!/usr/bin/env python3
""" "A release that is held up undoes no later take" (handover.md). With no date, it "fails if it would undo another" (api.md).

North is paused for 1.3 s. A client releases crane 1 by the API, and takes it 0.7 s later. Neither has a date.
In the control both have one. It uses desks/rig.py, unchanged.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import Terminal, crane, main, now, sleep


def play(control):
    t, pool, broken = Terminal(cranes=1, desks=1, watchers=0).start(), ThreadPoolExecutor(), []
    for _ in range(4):
        listed_at, listed = t.must(t.ask("north-1", "GET", "/v1/cranes"))["listed_at"], now()

        def give(what, listed_at=listed_at, listed=listed):
            body = dict(listed_at=listed_at + int((now() - listed) * 1e9)) if control else {}
            return pool.submit(t.ask, "north-1", "POST", f"/v1/cranes/{crane(1)}/{what}", body)

        t.signal("north-1", "STOP")
        sleep(0.2)
        release = give("release")
        sleep(0.7)
        take = give("take")
        sleep(0.4)
        t.signal("north-1", "CONT")
        answers = release.result(), take.result()
        sleep(1)
        state = t.ask("north-1", "GET", "/v1/cranes")["cranes"][0]["state"]
        print(answers, state)
        if state != "own":
            broken.append(f"the last command was the take (status {answers[1]['status']}), but the crane is {state}")
        sleep(5)
        t.must(t.ask("north-1", "POST", f"/v1/cranes/{crane(1)}/take", {}))
    return broken


main(play)
