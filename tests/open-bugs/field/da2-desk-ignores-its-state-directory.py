#!/usr/bin/env python3
"""A desk's file is on a read-only mount, as in a container, and its `state_directory` is on a volume. It restarts,
and gets crane 2.
Its player must show that. In the control the file's own folder can be written. `--gstreamer` takes that player for
ffmpeg."""

import sys

from players import FILE, OwnDesk

from rig import CONTROL, Player, camera, need, sh, sleep, until, verdict, work


def prepare():
    sh(
        f"""mkdir volume; sed -i '/^\\[\\[peer\\]\\]/a state_directory = "{work}/volume"' {FILE}; grep -q state_directory {FILE}"""
    )
    if not CONTROL:
        sh("mount --bind fleet/desks fleet/desks; mount -o remount,bind,ro fleet/desks")


desk, player = OwnDesk(prepare), Player("gstreamer" if "--gstreamer" in sys.argv else "ffmpeg")
camera(1, "black"), camera(2, "white")
sleep(2)
desk.assign(1)
need(until(lambda: player.count("black") > 300, 40), "no picture at first")
print("the desk says:", desk.all[FILE].errors, "; saved:", sh("find . -path '*/rtp/*'").split())
desk.restart()
desk.assign(2)
sleep(6)
sh("umount -l fleet/desks 2>/dev/null || true")
verdict(player.count("white") > 60, f"{player.count('white')} pictures of crane 2 in the 6 s after its assignment")
