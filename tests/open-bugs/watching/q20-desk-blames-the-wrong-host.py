#!/usr/bin/env python3
"""In examples/terminal, desk 1 gets a crane of the south, and has no player. Its status must show the lost video at
the south's host, which sends
it, and not at the north's. The control gives it a crane of the north."""

import json
import os
import subprocess

from rig import CONTROL, HAWSER, PROJECT, hawser, main, sleep, until


def play():
    subprocess.Popen(
        [f"{PROJECT}/examples/terminal/run", "60"],
        env={**os.environ, "PATH": f"{os.path.dirname(HAWSER)}:/usr/bin:/usr/sbin"},
        stdout=open("out", "w"),
    )
    until(lambda: "The terminal runs" in open("out").read(), 40), sleep(2), os.chdir("terminal")
    host, address, crane = (
        ("north.north-1", "127.0.4.1", "crane-0003") if CONTROL else ("south.south-1", "127.0.4.2", "crane-0008")
    )
    subprocess.run(
        [
            "curl",
            "-sSfo",
            "answer",
            "--noproxy",
            "*",
            *"--cert tos.crt --key tos.key --cacert ca.crt -X PUT".split(),
            f"https://{address}:9743/v1/desks/desk-0001",
            "-d",
            json.dumps(dict(crane=crane, mode="control")),
        ],
        check=True,
    )
    sleep(8)
    peers = json.loads(hawser("status", "--json", "127.0.3.1:9740").stdout)["endpoint"]["peers"]
    videos = {peer["name"]: it for peer in peers for it in peer["streams"] if it["name"] == "video"}
    for name, it in videos.items():
        print(
            name,
            it["troubles"],
            {key: it["messages"][key] for key in ("received", "unreachable")},
            "missed:",
            it["miss_ratio"],
        )
    assert videos[host]["messages"]["received"] > 100
    return "no_listener" not in videos[host]["troubles"]


main(play)
