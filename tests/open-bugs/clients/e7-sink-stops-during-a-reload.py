#!/usr/bin/env python3
"""A `hawsersink` on a ring stops while a reload removes another, dead peer. Its epoch must end cleanly.

--control: it stops after the reload.
"""

import time
from pathlib import Path

from rig import CONTROL, Service, attached, camera, key, main, stream, until, write


def play():
    def other(role, public, way):
        streams = f"{'send' if role == 'initiator' else 'receive'} = [{stream('logs', '2s')}]"
        return f'[[peer]]\nname = "other"\nrole = "{role}"\nid = 18\npublic_key = "{key(public)}"\n{streams}\npath = [{{ name = "fibre", {way} = "127.0.0.1:7400" }}]\n'

    write("crane", "north", receive=[stream("video")])
    write("north", "crane", send=[stream("video")], more=other("initiator", "other", "connect"))
    Path("other.toml").write_text('key = { file = "other.key" }\n' + other("responder", "north", "listen"))
    crane, north, dying = map(Service, ["crane", "north", "other"])
    reader = attached("crane", "background(read, far.receiver('video'))")
    logs = attached("north", "logs = endpoint.peer('other').sender('logs'); logs.wait_for_epoch(5)")
    program = camera("socket=north.sock peer=far")
    until(lambda: reader.events("Message"), "video")
    dying.kill()
    logs("send(logs, 3, 100)")
    write("north", "crane", send=[stream("video")])
    north.reload(wait=CONTROL)
    time.sleep(0.05)
    program("pipeline.set('null')")
    until(lambda: north.log("reloaded"), "the reload")
    time.sleep(3)
    ends = [it for it in reader.events("EpochEnded") if it["clean"]]
    print(f"3 s after the sink's stop and the reload, the far end has seen {len(ends)} clean ends")
    return not ends


main(play)
