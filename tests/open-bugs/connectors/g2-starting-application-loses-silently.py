#!/usr/bin/env python3
"""An application starts while an unframed stream runs, at the brief's 2,000 messages a second, on loopback.

It opens its socket, with the usual buffer of 208 KiB, and needs 0.3 s before its first read. Each message must be read,
or be in a `lost` line. It starts eight times. With --control it keeps one socket, and only stalls for as long.
"""

import sys
import time

from rig import CONTROL, Endpoint, drain, end, need, now, pair_of_files, two_hosts

centre, crane_host, key = two_hosts()
files = pair_of_files(
    key,
    'receive = [{ name = "video", gateway = "127.0.0.1:6000" }]',
    'send = [{ name = "video", gateway = "127.0.0.1:5000" }]',
)


def open_socket():
    return centre.udp(("127.0.0.1", 6000), buffer=212992 // 2)


player = open_socket()
console, crane = Endpoint(centre, "console", files[0]), Endpoint(crane_host, "crane", files[1])
crane.wait_for("new_epoch")
time.sleep(0.3)
COUNT = 20_000
camera = crane_host.start(
    sys.executable,
    "-c",
    f"""import socket, time
it, start = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic()
for number in range({COUNT}):
    time.sleep(max(0, start + number / 2000 - time.monotonic()))
    it.sendto(number.to_bytes(8, "big") + bytes(1192), ("127.0.0.1", 5000))
""",
)
read, dropped = set(), 0


def play(seconds):
    stop = now() + seconds
    while now() < stop:
        time.sleep(0.001)
        read.update(int.from_bytes(it[:8], "big") for it in drain(player))


# Only numbers between the first and the last that one socket has read are judged. So none was left in a socket that
# closed.
spans = []
play(0.5)
for life in range(8):
    if not CONTROL:
        player.close()
        time.sleep(0.2 + 0.013 * life)
        player = open_socket()
    before = set(read)
    time.sleep(0.3)
    play(0.5)
    need(read - before, "nothing arrived")
    spans.append(range(min(read - before), max(read - before)))
while camera.poll() is None:
    play(0.1)
play(0.5)
crane.stop()
console.stop()
ended = crane.lines("epoch_ended")
need(len(ended) == 1 and ended[0]["next"] == COUNT, "the numbers are not those of the camera")
named = console.lost("video")
silent = [len(set(span) - read - named) for span in spans]
text = f"{len(read)} read, {len(named)} in `lost` lines; neither, for each start: {silent}; the sender has {ended[0]['confirmed']} confirmed"
end(1 if any(silent) else 0, text)
