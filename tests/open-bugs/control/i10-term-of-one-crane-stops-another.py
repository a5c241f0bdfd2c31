#!/usr/bin/env python3
"""A console that is pointed at another crane by a reload throws that crane's controller out, if both cranes have the
same id.

Two cranes on direct paths both have `id = 1`. North drives crane 2. South takes and releases crane 1, and its file
is then changed so
that it stands by for crane 2. With --control south is restarted, and not reloaded.
"""

import signal
from pathlib import Path

from rig import CONTROL, Site, main, need, sleep


def write_only(site, node, crane):
    site.write(node)
    file = Path(f"{node}.toml")
    top, *peers = file.read_text().split("[[peer]]")
    peer = peers[min(crane, len(peers)) - 1].replace(f"id = {crane}", "id = 1")
    file.write_text(top + "[[peer]]" + peer.replace("framed = true", f"framed = true, frame_id = {crane}"))


def play():
    site = Site(cranes=2)
    for node, crane in ("crane-1", 1), ("crane-2", 2), ("north", 2), ("south", 1):
        write_only(site, node, crane)
        site.start(node, write=False)
    sleep(0.5)
    need(site.run("north", "take", "crane-2").ok, "north's take failed")
    sleep(2)
    need(
        site.run("south", "take", "crane-1").ok and site.run("south", "release", "crane-1").ok,
        "south's commands failed",
    )
    need(site.obeys(2) == {"north"}, "no commands arrive")
    write_only(site, "south", 2)
    if CONTROL:
        site.kill("south", signal.SIGTERM)
        site.start("south", write=False)
    else:
        site.reload("south", write=False)
    sleep(4)
    print("4 s later, crane 2 obeys", site.obeys(2) or "nobody")
    return ["north's confirmed take of crane 2 was undone, with no command for that crane and no fault"] * (
        site.obeys(2) != {"north"}
    )


main(play)
