#!/usr/bin/env python3
"""A roll-out renames the command stream, and reaches the crane last, by a restart. Its controller must then be a
watcher. The control gives the crane its new file before the assignment, and restarts it all the same."""

from rig import Terminal, crane, desk, main, need, now, sleep, wait


def play(control):
    t = Terminal(cranes=1).start()
    frames = t.frames[crane(1), "commands"]
    t.inventory["stream"][1]["name"] = "drive"
    for node in t.write_files():
        if control or node != crane(1):
            t.reload(node)
    sleep(1.5)
    answer = t.assign("north-1", desk(1), crane(1))
    need(answer["status"] == 200 or not control, answer)
    print("the assignment:", answer["status"])
    t.flow(desk(1), "drive")
    sleep(0.5)
    t.signal(crane(1), "TERM")
    sleep(2)
    restarted = now()
    t.run(crane(1))
    need(wait(lambda: t.got(crane(1), "commands", restarted, "epoch")), "the crane has not come back")
    sleep(2)
    obeyed = [it for it in frames if it.kind == "message" and it.t > restarted]
    mode = t.must(t.ask("north-1", "GET", f"/v1/desks/{desk(1)}"))["mode"]
    print(f"after the restart the desk's mode is {mode}, and the crane has got {len(obeyed)} of its commands")
    return ["the restarted crane obeys a desk with no new assignment"] * bool(obeyed or mode == "control")


main(play)
