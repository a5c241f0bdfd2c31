"""The same as load.c."""

import itertools
import socket
import sys
import time
from collections.abc import Callable, Iterator

import hawser


def send_for_ever(send: Callable[[bytes], object], message: bytes, count: int) -> None:
    for due in itertools.count(time.monotonic(), 0.001):
        time.sleep(max(0.0, due - time.monotonic()))
        for _ in range(count):
            try:
                send(message)
            except (hawser.SendError, ConnectionRefusedError):
                pass


def main(role: str, interface: str, place: str, size: int, count: int) -> None:
    messages: Iterator[object]
    if interface == "udp":
        udp = socket.socket(type=socket.SOCK_DGRAM)
        udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        (udp.connect if role == "send" else udp.bind)(("127.0.0.1", int(place)))
        if role == "send":
            send_for_ever(udp.send, bytes(size), count)
        messages = iter(lambda: udp.recv(65_536), None)
    else:
        peer = (hawser.Endpoint.attach if interface == "ring" else hawser.Endpoint)(place).peer("peer")
        if role == "send":
            send_for_ever(peer.sender("load").send, bytes(size), count)
        messages = (it for it in peer.receiver("load") if isinstance(it, hawser.Message))
    for _ in range(count):
        next(messages)


main(sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4]), int(sys.argv[5]))
