#!/usr/bin/env python3
"""A reload gives `commands` from user 1001 to user 1002. The first one then asks for a restart, and attaches again.

It makes the requests of socket.rs by itself, and still has another stream. --control: it asks for no restart.
"""

import time

from rig import CONTROL, Failed, Program, Service, delay, main, need, stream, until, write

REQUESTS = """
import fcntl, socket
os.setuid(1001)
link, bell = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET), os.memfd_create("bell", os.MFD_ALLOW_SEALING)
os.ftruncate(bell, 8192)
fcntl.fcntl(bell, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SEAL)
link.connect("north.sock")
def ask(request, *files):
    socket.send_fds(link, [json.dumps(request).encode()], files)
    return json.loads(link.recv(1 << 15))
attach = {"attach": {"peer": "far", "stream": {"name": "commands", "sends": True, "deadline_ns": 200 * 10**6}, "slot": 1}}
"""


def play():
    def configure(user):
        streams = [
            stream("commands", "200ms", f'ring = true, user = "{user}"'),
            stream("chat", "200ms", 'ring = true, user = "1001"'),
        ]
        write("north", "crane", send=streams, port=7321)

    configure(1001)
    write("crane", "north", receive=[stream("commands", "200ms"), stream("chat", "200ms")])
    delay(7321, 7320, 0.04)
    _crane, north = Service("crane"), Service("north")
    until(lambda: north.log("new_epoch", "commands"), "an epoch")
    former = Program(REQUESTS)
    need(
        "welcome" in former("ask({'hello': {'version': 1}}, bell)") and former("ask(attach)") == "attached",
        "the requests have changed",
    )
    configure(1002)
    north.reload()
    former(f"ask({{'detach': {{'slot': 1, 'restart': {not CONTROL}}}}})")
    time.sleep(2)
    answer = former("ask(attach)")
    print("2 s after the reload, the former user is told:", answer)
    former.kill()
    try:
        Program("os.setuid(1002)", "commands = hawser.Endpoint.attach('north.sock').peer('far').sender('commands')")
    except Failed as error:
        print("and the rightful user:", error)
        return True
    return answer == "attached"


main(play)
