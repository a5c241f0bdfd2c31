#!/usr/bin/env python3
"""A program that links the library is too slow, and is told of losses. Its sender must not count those as received
in time.

--control: the same program is on a ring.
"""

import time

from rig import CONTROL, Service, attached, linked, main, need, numbers_lost, outcomes, stream, write


def play():
    write("crane", "north", receive=[stream("commands")])
    write("north", "crane", send=[stream("commands")], top='metrics = "127.0.0.1:9000"')
    Service("north")
    CONTROL and Service("crane")
    reader = (attached if CONTROL else linked)("crane", "background(read, far.receiver('commands'), 0.002)")
    sender = attached(
        "north", "commands = far.sender('commands'); background(read, commands.events()); commands.wait_for_epoch(5)"
    )
    sender("send(commands, 3000, 1000); send(commands, 20, 20)")
    time.sleep(1)
    lost, told = len(numbers_lost(reader.events())), outcomes(9000)
    need(lost > 500, "too little was lost")
    print(
        f"the program lost {lost}. The sender says {told}, and missed = {max(it['missed'] for it in sender.events('TargetRate'))}"
    )
    return told["lost"] + told["unconfirmed"] < 0.9 * lost


main(play)
