#!/usr/bin/env python3
"""Crane 1's video, of about 2,000 packets a second, is cut off for 22 s. Once it is back the desk gets crane 2,
which its player must show.
In the control the cut lasts 8 s."""

from players import OwnDesk, busy_camera

import rig
from rig import CONTROL, Player, centre, need, sleep, spawn, until, verdict

desk = OwnDesk()
# By default ffmpeg exits after 10 s of silence, which is not what is asked here.
rig.spawn = lambda words, **keys: spawn(words[:5] + ["-listen_timeout", "100"] + words[5:], **keys)
player = Player()
rig.spawn = spawn
busy_camera(1, "black"), busy_camera(2, "white")
sleep(2)
desk.assign(1)
need(until(lambda: player.count("black") > 30, 20), "no picture at first")
centre.firewall("input", "udp dport 7100 drop")
sleep(8 if CONTROL else 22)
centre.firewall("input")
sleep(1.5)
desk.assign(2)
sleep(6)
need(player.child.poll() is None, "the player has ended")
verdict(
    player.count("white") > 60,
    f"{player.count('white')} pictures of crane 2 in the 6 s after its assignment; the player's status is {player.child.poll()}",
)
