#!/usr/bin/env python3
"""A crane's Python program has a `multiprocessing` worker, which never uses Hawser. The program is killed, and
started again.

--control: it has no worker.
"""

import time

from rig import CONTROL, Failed, linked, main, stream, write


def play():
    write("crane", "north", receive=[stream("commands")], consoles=["north", "south"])
    first = linked("crane")
    CONTROL or first(
        "import multiprocessing; multiprocessing.get_context('fork').Process(target=time.sleep, args=[20]).start()"
    )
    time.sleep(0.2)
    first.kill()
    try:
        linked("crane")
    except Failed as error:
        print(error)
        return True


main(play)
