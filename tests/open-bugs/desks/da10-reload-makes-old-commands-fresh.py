#!/usr/bin/env python3
"""North is paused for 4 s. Some readers, an assignment and a SIGHUP wait for it. South confirms a later assignment
meanwhile.
The old one must fail with `too_old`. The control has no SIGHUP. It uses desks/rig.py, unchanged."""

import os
import threading

from rig import Terminal, crane, desk, main, need, sleep, wait

READERS = int(os.environ.get("READERS", 8))


def play(control):
    t, answers = Terminal(), []
    t.inventory["centre"] = dict(north=dict(hosts={"north-1": "1"}), south=dict(hosts={"south-1": "2"}))
    t.start()
    t.signal("north-1", "STOP")
    for _ in range(READERS):
        threading.Thread(target=lambda: t.ask("north-1", "GET", "/v1/cranes")).start()
    sleep(0.2)
    threading.Thread(target=lambda: answers.append(t.assign("north-1", desk(1), crane(1)))).start()
    if not control:
        t.signal("north-1", "HUP")
    sleep(3)
    t.must(t.assign("south-1", desk(1), crane(2)))
    t.flow(desk(1), "commands")
    sleep(0.8)
    t.signal("north-1", "CONT")
    print("north answers", need(wait(lambda: answers), "no answer")[0])
    sleep(1)
    wrong = t.got(crane(1), "commands")
    return [
        f"an assignment of 3.8 s ago has displaced a later one: crane 1 got {len(wrong)} of the desk's commands"
    ] * bool(wrong)


main(play)
