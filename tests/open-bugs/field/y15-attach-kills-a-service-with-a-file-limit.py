#!/usr/bin/env python3
"""The service may write files of up to 10 MB, as with `LimitFSIZE` or `ulimit -f`. A program attaches to a ring with
a deadline of 1 s.
That may be refused, but the service must live. In the control there is no limit."""

import contextlib

from rig import CONTROL, Process, centre, centre_file, library, listening, need, sleep, until, verdict

lib = library()
far = Process(
    centre,
    centre_file([listening(0)], receive=[dict(name="video", ring=True, deadline="1s")]),
    prefix=[] if CONTROL else ["prlimit", "--core=0", "--fsize=10000000"],
)
need(until(lambda: far.events("rings_ready")), "no socket for rings")
with contextlib.suppress(Exception):
    lib.Endpoint.attach("centre.sock").peer("crane").receiver("video").recv(1)
sleep(0.5)
verdict(far.child.poll() is None, f"the service's status is {far.child.poll()}")
