#!/usr/bin/env python3
"""handover.md: "A take that is held up undoes no later command", and "a release ends an earlier take that is still under way".

North has the crane. A take at south is held up for under a second, by a pause of south and then of the command.
Meanwhile south is given a release. It must not drive the crane afterwards. With --control south has the crane at first.
"""

import signal

from rig import CONTROL, Site, main, sleep


def play():
    site = Site().start_all("south" if CONTROL else "north")
    site.send_signal("south", signal.SIGSTOP)
    take = site.give("south", "take", "crane-1")
    sleep(0.3)
    take.process.send_signal(signal.SIGSTOP)
    site.send_signal("south", signal.SIGCONT)
    sleep(0.2)
    print("the later release:", site.run("south", "release", "crane-1"))
    take.process.send_signal(signal.SIGCONT)
    print("the earlier take:", take.wait())
    sleep(1)
    return ["south's last command was a release, and it drives the crane"] * ("south" in site.obeys())


main(play)
