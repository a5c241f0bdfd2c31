#!/usr/bin/env python3
"""The inventory gets a third centre, `east`, and the changed files are reloaded. No port of a desk changes, so each
must keep its crane. In the control the centre is called `west`."""

from rig import Terminal, crane, desk, main, sleep


def play(control):
    t, name = Terminal().start(), "west" if control else "east"
    wanted = [(desk(1), crane(1), "control"), (desk(2), crane(2), "control"), (desk(3), crane(1), "watch")]
    for it in wanted:
        t.must(t.assign("north-1", *it))
    t.inventory["centre"][name] = dict(hosts={f"{name}-1": "3"})
    for node in t.write_files():
        (t.reload if node in t.processes else t.run)(node)
    print("hawser fleet says:", t.warnings.strip())
    sleep(2)
    listed = [(it["name"], it["crane"], it["mode"]) for it in t.must(t.ask("north-1", "GET", "/v1/desks"))["desks"]]
    return [
        f"{it[0]} has lost {it[1]}, with cause {t.log(it[0], 'desk')[-1]['cause']}" for it in wanted if it not in listed
    ]


main(play)
