#!/usr/bin/env python3
"""A desk's disk fills up while it shows crane 1. It restarts cleanly, and gets crane 2, which its player must show.
With `--old` the disk is sound, but an older copy is put back; with `--empty`, none. In the control nothing happens
to the disk."""

import sys

from players import FILE, OwnDesk, busy_camera

from rig import CONTROL, Player, camera, need, sh, sleep, until, verdict

STATE, fault = FILE.replace(".toml", ".state"), None if CONTROL else (sys.argv[1:] or ["--full"])[0]
desk, player = OwnDesk(lambda: sh(f"mkdir {STATE}; mount -t tmpfs -o size=1m,mode=700 none {STATE}")), Player()
busy_camera(1, "black"), camera(2, "white")
sleep(2)
desk.assign(1)
need(until(lambda: player.count("black") > 30, 20), "no picture at first")
sh(f"cp -a {STATE}/rtp copy")
if fault == "--full":
    sh(f"head -c 2000000 /dev/zero >{STATE}/other 2>/dev/null || true")
sleep(5)
desk.restart(
    lambda: sh({"--old": f"cp copy/* {STATE}/rtp", "--empty": f"rm -r {STATE}/rtp"}.get(fault, f"rm -f {STATE}/other"))
)
desk.assign(2)
sleep(6)
sh(f"umount -l {STATE}")
verdict(
    player.count("white") > 60,
    f"{player.count('white')} pictures of crane 2 in the 6 s after its assignment; the new process says {desk.all[FILE].complaints()}",
)
