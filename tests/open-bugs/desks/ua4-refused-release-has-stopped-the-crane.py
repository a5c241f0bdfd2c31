#!/usr/bin/env python3
"""UA4. "Only after `unconfirmed` may a command have had its effect" (openapi.json)."""

import threading

from rig import Terminal, crane, main, need, now, sleep, wait


def play(control):
    """North releases, and south takes `if_free` at once. In the control it waits for north's answer."""
    t = Terminal(cranes=1, desks=1, watchers=0, crane_delay=0.025).start()
    breaches, path = [], "/v1/cranes/crane-0001/"
    for turn in range(8):
        need(wait(lambda: t.ask("north-1", "POST", path + "take")["status"] == 200), "no take")
        sleep(0.6)
        answers, began = [], now()
        release = threading.Thread(target=lambda: answers.append(t.ask("north-1", "POST", path + "release")))
        release.start()
        release.join() if control else sleep(0.02 + 0.005 * turn)
        need(
            wait(lambda: t.ask("south-1", "POST", path + "take", dict(if_free=True))["status"] == 200, 3),
            "the crane is not free",
        )
        release.join()
        sleep(0.5)
        told = [it["console"] for it in t.log(crane(1), "controller", since=began)]
        print(f"the crane: {told}; the release: {answers[0]}")
        if None in told and answers[0].get("error") not in (None, "unconfirmed"):
            breaches.append(f"turn {turn}: the release stopped the crane, and answered {answers[0]['error']}")
    return breaches


main(play)
