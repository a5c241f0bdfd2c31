#!/usr/bin/env python3
"""QO5. In step 4, 0.4.0's `hawser desk release --fleet v4/fleet` succeeds while that desk goes on driving on the old side.

Crane 1 and desk 1 have moved. The desk is then needed for crane 2, so it goes back with `move_desk new old`, and drives that.
The operator releases it as he has last assigned it. In the control the desk has never moved, and the command fails.
"""

import time

from rig import main, need


def play(port, control):
    port.open()
    port.quiet = True
    port.steps_1_to_3()
    port.must("divide 1 && move old new crane-0001 north-1 north-2")
    if not control:
        port.must("move_desk old new desk-0001")
        port.seat(1, 1, "v4/fleet")
        port.must("move_desk new old desk-0001")
    port.seat(1, 2, None)
    port.quiet = False
    need(port.flow().get("crane-0002/commands") == "desk-0001", "desk 1 does not drive")
    done = port.shell("hawser desk release 1 --fleet v4/fleet")
    time.sleep(3)
    return (
        done.code == 0
        and "crane-0002/commands" in port.flow()
        and "the release is confirmed, and crane 2 obeys desk 1 three seconds later"
    )


main(play)
