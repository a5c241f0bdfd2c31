"""What applications send: messages that can be checked, and IP packets."""

import ctypes
import hashlib
import socket
import struct

from rig.network import prepare
from rig.record import Note, now

HEAD = struct.Struct(">24sQHd")
ETH_P_ALL, SO_ATTACH_FILTER = 3, 26


def seal(writer: str, index: int, size: int = 200) -> bytes:
    """A message that names the send that it is, and whose every byte can be checked."""
    head = HEAD.pack(writer.encode(), index, size, now())
    return head + hashlib.shake_128(head).digest(size - HEAD.size)


def unseal(data: bytes) -> Note:
    head, body = data[: HEAD.size], data[HEAD.size :]
    writer, index, size, sent = HEAD.unpack(head.ljust(HEAD.size))
    if size != len(data) or hashlib.shake_128(head).digest(len(body)) != body:
        return dict(writer=None, index=None, sent=0)
    return dict(writer=writer.rstrip(b"\0").decode(), index=index, sent=sent)


def packet_socket() -> socket.socket:
    """Sees the packets of every device but `lo`, and sends on any."""
    it = prepare(socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL)))
    # Drops a packet if its interface's index is 1.
    code = [(0x20, 0, 0, 0xFFFFF008), (0x15, 0, 1, 1), (6, 0, 0, 0), (6, 0, 0, 1 << 18)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in code))
    it.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(code), ctypes.addressof(program)))
    return it


def ipv4(source: str, destination: str, payload: bytes, tos: int = 0, fragment: int = 0, protocol: int = 253) -> bytes:
    head = struct.pack(">BBHHHBBH", 0x45, tos, 20 + len(payload), 0, fragment, 64, protocol, 0)
    head += socket.inet_aton(source) + socket.inet_aton(destination)
    total = sum(struct.unpack(">10H", head))
    total = (total & 0xFFFF) + (total >> 16)
    return head[:10] + struct.pack(">H", ~(total + (total >> 16)) & 0xFFFF) + head[12:] + payload


def ipv6(source: str, payload: bytes, next_header: int = 253) -> bytes:
    ends = b"".join(socket.inet_pton(socket.AF_INET6, it) for it in (source, "fd00::1"))
    return struct.pack(">IHBB", 6 << 28, len(payload), next_header, 64) + ends + payload
