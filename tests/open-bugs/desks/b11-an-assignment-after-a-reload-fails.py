#!/usr/bin/env python3
"""A reload of the host removes a command stream, which makes the controller a watcher. When the reload has returned,
the desk is given control again. Nothing has failed, so that must work. The control waits a second first."""

from rig import Terminal, crane, desk, main, now, sleep, stream


def play(control):
    t = Terminal(cranes=1, crane_delay=0.02)
    t.inventory["stream"].append(stream("horn", "centre", 4))
    t.inventory["clock_error"] = "100us"
    t.start()
    t.must(t.assign("north-1", desk(1), crane(1)))
    t.flow(desk(1), "commands")
    t.inventory["stream"].pop()
    t.write_files()
    t.must(t.ask("north-1", "POST", "/v1/reload"))
    sleep(1 * control)
    answer = t.assign("north-1", desk(1), crane(1))
    sleep(1.5)
    print(answer, [(it["mode"], it["cause"]) for it in t.log("north-1", "desk")])
    return [] if t.got(crane(1), "commands", now() - 0.5) else [f"the desk has no control: {answer.get('message')}"]


main(play)
