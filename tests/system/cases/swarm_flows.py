"""The applications on the tunnel of the `swarm-` cases."""

import itertools
import socket
import struct

from rig.messages import ipv4, packet_socket, unseal
from rig.network import Address, send
from rig.processes import Rig

CENTRE, CRANE, CRANES_PORT = "10.88.0.1", "10.88.0.17", 502
UDP = struct.Struct(">HHHH")
PORT_UNREACHABLE = bytes([3, 3])


class Flows:
    """Each console has one UDP flow, and opens another when it is refused. The crane sends in the last one heard."""

    def __init__(self, rig: Rig, consoles: list[str]) -> None:
        self.rig, self.raw, self.free_ports = rig, packet_socket(), itertools.count(10_000)
        self.ports = {node: next(self.free_ports) for node in [*consoles, "crane"]}
        self.sent: dict[tuple[str, bytes], int] = {}
        rig.loop.read(self.raw, self.receive)

    def send(self, node: str, message: bytes) -> None:
        ends = [(CENTRE, self.ports[node]), (CRANE, CRANES_PORT)]
        (source, from_port), (destination, to_port) = reversed(ends) if node == "crane" else ends
        datagram = UDP.pack(from_port, to_port, UDP.size + len(message), 0) + message
        packet = ipv4(source, destination, datagram, protocol=socket.IPPROTO_UDP)
        self.sent[node, packet] = self.ports[node]
        send(self.raw, packet, (node, 0x0800))

    def receive(self, data: bytes, source: Address, at: float) -> None:
        node, body = source[0], data[28:]
        if node == "lo" or source[2] == socket.PACKET_OUTGOING:
            return
        is_error = data[9] == socket.IPPROTO_ICMP and data[20:22] == PORT_UNREACHABLE
        if is_error and data[12:20] == body[16:20] + body[12:16]:
            # It has no port unless it quotes, whole, a packet that this node has sent.
            port = self.sent.get((node, body))
            self.rig.note("refusal", t=at, node=node, port=port)
            if port == self.ports[node]:
                self.ports[node] = next(self.free_ports)
            return
        port = int.from_bytes(data[20:22] if node == "crane" else data[22:24], "big")
        self.rig.note("packet", t=at, node=node, port=port, **unseal(body))
        if node == "crane":
            self.ports[node] = port
