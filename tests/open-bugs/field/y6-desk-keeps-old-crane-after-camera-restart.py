#!/usr/bin/env python3
"""Crane 1's camera has a fixed SSRC, and restarts with lower sequence numbers. The desk is then given crane 2, and
its player must show that.
In the control the camera comes back with another SSRC. It needs GStreamer and ffmpeg."""

from rig import CONTROL, Desk, Player, camera, need, sleep, until, verdict

desk, first, player = Desk(), camera(1, "black", "ssrc=7 seqnum-offset=20000"), Player()
camera(2, "white")
sleep(2)
desk.assign(1)
need(until(lambda: player.count("black") > 60, 20), "no picture at first")
first.kill()
sleep(1)
camera(1, "black", f"ssrc={8 if CONTROL else 7} seqnum-offset=0")
sleep(2)
desk.assign(2)
sleep(6)
verdict(
    player.count("white") > 60,
    f"{player.count('white')} pictures of crane 2 in the 6 s after its assignment; the player's status is {player.child.poll()}",
)
