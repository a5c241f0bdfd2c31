#!/usr/bin/env python3
"""A spare's desks count as cranes against its `capacity`, so it takes nothing over.

South has `capacity = 2`, no crane and two desks. North has two cranes, and dies. With --control the desks are not
running.
"""

from pathlib import Path

from rig import CONTROL, Site, main, sleep


def play():
    site = Site(cranes=2)
    site.more.update(crane="takeover_after = '1s'", south="capacity = 2")
    site.tail["south"] = ""
    for n in 1, 2:
        both = (
            f"[[peer]]\nid = {1000 + n}\npath = [{{ name = 'lan', rate = '20Mbit/s', %s = '127.0.0.1:{9000 + n}' }}]\n"
        )
        site.tail["south"] += both % "connect" + (
            f"name = 'desk-{n}'\nrole = 'initiator'\nswitched = 'desk'\nkey = {{ file = 'south.key' }}\n"
            f"public_key = '{site.keygen(f'desk-{n}')}'\nsend = [{{ name = 'video' }}]\n"
        )
        Path(f"desk-{n}.toml").write_text(
            both % "listen"
            + (
                f"name = 'south'\nrole = 'responder'\nswitched = 'host'\nkey = {{ file = 'desk-{n}.key' }}\n"
                f"public_key = '{site.keys['south']}'\nreceive = [{{ name = 'video', gateway = '127.0.0.1:{9100 + n}' }}]\n"
            )
        )
        if not CONTROL:
            site.start(f"desk-{n}", write=False)
    site.start_all()
    site.kill("north")
    sleep(6)
    count = sum(site.obeys(n) == {"south"} for n in site.cranes)
    print(f"6 s after north died, south drives {count} of its 2 cranes")
    return ["a standby that was heard and had room did not get the cranes of a dead controller"] * (count < 2)


main(play)
