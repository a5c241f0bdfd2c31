#!/usr/bin/env python3
"""A direct driver is displaced and goes on as a watcher. Its new epoch must not name as lost what it has had.

Its way to the host is cut just before, and the crane's link for 0.45 s from the crane's word on.
It is a race, which shows in about one change of seven. With --control the drive goes through the host.
"""

import random

from rig import FIELD, LOST, MESSAGE, NEW, A, Later, Port, crane, desk, main, now, sleep, until


def lost_and_delivered(frames):
    """How many messages the last epoch names as lost, although the desk has had them."""
    messages = [it for it in frames if it.kind == MESSAGE]
    last = messages[-1]
    first_place = last.place - last.number
    losses = [it for it in frames if it.kind == LOST and it.epoch == last.epoch]
    lost = {first_place + number for it in losses for number in range(it.number, it.number + it.value)}
    return len(lost & {it.place for it in messages})


def has_second_driver(port, since):
    return any(it.kind == NEW and it.epoch >> 48 == 2 and it.at > since for it in port.got[crane(1)][-50:])


def play(control):
    direct = [] if control else [1, 2]
    port = Port(hosts={A: [1]}, standby={}, desks=[1, 2, 3], direct=direct, tunnel="", takeover=None)
    way, copies = port.ways(crane(1), FIELD), port.ways(desk(1), A, both=False)
    port.shape(way, delay=0.015)
    port.up()
    twice = 0
    for _ in range(16):
        until(lambda: port.assign(A, 1, 1).status == 200, 5, "desk 1 drives")
        sleep(0.8)
        change, since = Later(port.assign, A, 2, 1), now()
        sleep(0.03)
        port.cut(copies)
        until(lambda since=since: has_second_driver(port, since), 1)
        port.cut(copies, -1)
        sleep(random.uniform(0.01, 0.05))
        port.cut(way)
        sleep(0.45)
        port.cut(way, -1)
        change.get()
        sleep(1)
        twice += lost_and_delivered(list(port.got[desk(1)]))
    return twice and f"{twice} delivered messages were named as lost"


main(play)
