#!/usr/bin/env python3
"""QO7. What was sent into a cut before step 4 moves that crane never gets a number at its receiver.

The crane's UDP is cut for two seconds, the crane is moved, and the cut ends. The control upgrades a port that stands still, in the same cut.
"""

import time
from collections import defaultdict

from rig import SMALL, main, need, sh

CUT = """table ip t {
    chain i { type filter hook input priority 0; iif eth0 meta l4proto udp drop; }
    chain o { type filter hook output priority 0; oif eth0 meta l4proto udp drop; }
}
"""
LOSSES = "lost", "lost_among", "lost_after_end", "lost_earlier", "unreported"


def unaccounted(port):
    """By stream, how many numbers a sender's log has that are neither in the receiver's frames nor in its log."""
    lines = [(name, it) for name in port.inits if name.startswith(("crane", "north")) for it in port.log(name)]
    known, readers, missing = defaultdict(set), {}, {}
    for (name, _), frames in port.frames.items():
        for it in list(frames):
            epoch = f"{it.epoch:016x}"
            readers[epoch] = name
            if it.kind in ("message", "lost", "lost_after_end"):
                known[epoch].update(range(it.number, it.number + (1 if it.kind == "message" else it.value)))
    for name, it in lines:
        if it["event"] in LOSSES and readers.get(it.get("epoch")) == name:
            known[it["epoch"]].update(range(it["first"], it["first"] + min(it["count"], 10**5)))
    for name, it in lines:
        if it["event"] == "epoch_ended" and readers.get(it["epoch"], name) != name:
            if gone := set(range(it["next"])) - known[it["epoch"]]:
                missing[it["stream"]] = len(gone)
    return missing


def play(port, control):
    port.open(SMALL.replace('"1-2"', '"1"'))
    port.quiet = True
    port.must("for host in $all; do install_on $host; done") if control else port.steps_1_to_3()
    need(len(port.flow()) == 2, "the port does not run")
    sh("ip netns exec crane-0001 nft -f -", input=CUT)
    time.sleep(2)
    restart = "for host in crane-0001 north-1 a-1; do ssh $host 'systemctl restart hawser-*@main.service'; done"
    port.must(f"{restart}; roll_out" if control else "divide 1 && move old new crane-0001 north-1")
    sh("ip netns exec crane-0001 nft flush ruleset")
    time.sleep(4)
    need(len(port.flow(2)) == 2, "the crane has not come back")
    missing = unaccounted(port)
    return missing and f"these were numbered, and their receivers have neither them nor a report: {missing}"


main(play)
