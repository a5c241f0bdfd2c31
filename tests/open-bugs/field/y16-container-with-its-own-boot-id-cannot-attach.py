#!/usr/bin/env python3
"""The service sees a boot id of its own, as LXC and systemd-nspawn give it. Its clock is the program's, so the
program must be able to attach.
In the control both see the same id."""

import os

from rig import (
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
    sh,
    until,
    verdict,
)

lib = library()
sh("echo 8d1c0a52-1111-4222-8333-444455556666 >id")
own_id = ["unshare", "--mount", "sh", "-ec", 'mount --bind id /proc/sys/kernel/random/boot_id; exec "$0" "$@"']
far = Process(
    centre, centre_file([listening(0)], receive=[dict(name="video", ring=True)]), prefix=[] if CONTROL else own_id
)
Process(crane, crane_file([calling(0)]))
need(until(lambda: far.events("new_epoch") and os.path.exists("centre.sock")), "no epoch")
background(lambda: play(crane, 10))
try:
    receiver = lib.Endpoint.attach("centre.sock").peer("crane").receiver("video")
    got = until(lambda: isinstance(receiver.recv(1), lib.Message), 4)
    verdict(got, "it has attached, and gets " + ("messages" if got else "nothing"))
except Exception as error:
    verdict(False, f"it cannot attach: {error!r}")
