#!/usr/bin/env python3
"""A desk is released 50 ms before its host's pause of 2.3 s ends. That command is not two seconds old, and must act.
In the control the pause lasts 1 s. It uses desks/rig.py, unchanged."""

import threading

from rig import Terminal, crane, desk, main, now, sleep


def play(control):
    t = Terminal().start()
    t.must(t.assign("north-1", desk(1), crane(1)))
    t.flow(desk(1), "commands")
    t.signal("north-1", "STOP")
    sleep(0.95 if control else 2.25)
    threading.Timer(0.05, lambda: t.signal("north-1", "CONT")).start()
    given, answer = now(), t.ask("north-1", "DELETE", f"/v1/desks/{desk(1)}")
    print(f"after {now() - given:.2f} s:", answer)
    sleep(1.5)
    later = t.got(crane(1), "commands", given + 0.5)
    return [f"the release was refused, and the crane got {len(later)} more commands"] * (answer["status"] != 200)


main(play)
