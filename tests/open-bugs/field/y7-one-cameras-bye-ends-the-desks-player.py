#!/usr/bin/env python3
"""Crane 1's camera stops cleanly, and so sends an RTCP BYE. The desk is then given crane 2, and its player must show
that.
In the control the camera is killed. It needs GStreamer and ffmpeg."""

import signal

from rig import CONTROL, Desk, Player, camera, need, sleep, until, verdict

desk, first, player = Desk(), camera(1, "black"), Player()
camera(2, "white")
sleep(2)
desk.assign(1)
need(until(lambda: player.count("black") > 60, 20), "no picture at first")
first.send_signal(signal.SIGKILL if CONTROL else signal.SIGINT)
need(until(lambda: first.poll() is not None, 8), "the camera does not stop")
sleep(1)
desk.assign(2)
sleep(6)
verdict(
    player.count("white") > 60,
    f"{player.count('white')} pictures of crane 2 in the 6 s after its assignment; the player's status is {player.child.poll()}",
)
