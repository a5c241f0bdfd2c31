#!/usr/bin/env python3
"""North's machine is frozen for 3.5 s, so its kernel answers no SYN either. An assignment is given to it, and 2.3 s
later another to south,
which is confirmed. The first must fail with `too_old`. In the control only north's process is paused. With `--cut`,
only its API's link is cut.
It uses desks/rig.py, unchanged, and nftables in its own namespace."""

import json
import subprocess
import sys

from rig import Terminal, crane, desk, main, now, sleep


def play(control):
    t = Terminal()
    t.inventory["centre"] = dict(north=dict(hosts={"north-1": "1"}), south=dict(hosts={"south-1": "2"}))
    t.start()
    if not control:
        rules = (
            "table inet t { chain c { type filter hook input priority 0; ip daddr 127.0.4.1 tcp dport 9743 drop; }; }"
        )
        subprocess.run(["nft", rules], check=True)
    if "--cut" not in sys.argv or control:
        t.signal("north-1", "STOP")
    given = now()
    words = "curl -s --noproxy * --cert tos.crt --key tos.key --cacert ca.crt -X PUT https://127.0.4.1:9743/v1/desks/desk-0001 -d".split()
    old = subprocess.Popen(
        [*words, json.dumps(dict(crane=crane(1), mode="control"))], stdout=subprocess.PIPE, text=True
    )
    sleep(2.3)
    t.must(t.assign("south-1", desk(1), crane(2)))
    print(f"south confirms crane 2 after {now() - given:.1f} s")
    t.flow(desk(1), "commands")
    sleep(max(0, given + 3.5 - now()))
    t.signal("north-1", "CONT")
    subprocess.run(["nft", "flush ruleset"], check=True)
    print("north answers", old.communicate()[0].strip(), f"after {now() - given:.1f} s")
    sleep(1)
    wrong = t.got(crane(1), "commands")
    return [f"the old assignment has displaced the later one: crane 1 got {len(wrong)} of the desk's commands"] * bool(
        wrong
    )


main(play)
