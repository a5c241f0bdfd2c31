#!/usr/bin/env python3
"""The service has process ids of its own, as in a container, and a program of the right user attaches from outside.
In the control both are in one namespace."""

import os

from rig import (
    CONTAINER,
    CONTROL,
    Process,
    background,
    calling,
    centre,
    centre_file,
    crane,
    crane_file,
    library,
    listening,
    need,
    play,
    until,
    verdict,
)

lib = library()
far = Process(
    centre, centre_file([listening(0)], receive=[dict(name="video", ring=True)]), prefix=[] if CONTROL else CONTAINER
)
Process(crane, crane_file([calling(0)]))
need(until(lambda: far.events("new_epoch") and os.path.exists("centre.sock")), "no epoch")
background(lambda: play(crane, 10))
try:
    receiver = lib.Endpoint.attach("centre.sock").peer("crane").receiver("video")
    got = until(lambda: isinstance(receiver.recv(1), lib.Message), 4)
    verdict(got, "it has attached, and gets " + ("messages" if got else "nothing"))
except Exception as error:
    verdict(
        False, f"it cannot attach: {error!r}; the service's exit status is {far.child.poll()}, and it says {far.errors}"
    )
