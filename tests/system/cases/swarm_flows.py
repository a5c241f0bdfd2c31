"""The applications on the tunnel of the `swarm-` cases."""

import itertools
import socket
import struct
from collections.abc import Iterator

from rig.messages import ipv4, packet_socket, seal, unseal
from rig.network import Address, send
from rig.processes import Rig

CENTRE, CRANE, CRANES_PORT = "10.88.0.1", "10.88.0.17", 502
UDP = struct.Struct(">HHHH")
PORT_UNREACHABLE = bytes([3, 3])
# IP protocols with no ports.
BOTH_WAYS, TO_CRANE, FROM_CRANE = 253, 254, 252
# The crane and the console each open one more after the last take. The other joins in once it has heard that.
OF_CRANE, OF_CONSOLE = 251, 250


class Flows:
    """Each console has one UDP flow, and opens another when it is refused. The crane sends in the last one heard.

    Each node also sends packets with no ports, whatever it hears.
    """

    def __init__(self, rig: Rig, consoles: list[str], count: Iterator[int]) -> None:
        self.rig, self.raw, self.free_ports = rig, packet_socket(), itertools.count(10_000)
        self.count = count
        self.protocols = {node: [socket.IPPROTO_UDP, BOTH_WAYS, TO_CRANE] for node in consoles}
        self.protocols["crane"] = [socket.IPPROTO_UDP, BOTH_WAYS, FROM_CRANE]
        self.ports = {node: next(self.free_ports) for node in [*consoles, "crane"]}
        self.sent: dict[tuple[str, bytes], tuple[int, int]] = {}
        rig.loop.read(self.raw, self.receive)

    def join(self, node: str, protocol: int) -> None:
        if protocol not in self.protocols[node]:
            self.protocols[node].append(protocol)

    def send(self, node: str) -> None:
        ends = [(CENTRE, self.ports[node]), (CRANE, CRANES_PORT)]
        (source, from_port), (destination, to_port) = reversed(ends) if node == "crane" else ends
        for protocol in self.protocols[node]:
            payload, port = seal(node, next(self.count)), 0
            if protocol == socket.IPPROTO_UDP:
                payload, port = UDP.pack(from_port, to_port, UDP.size + len(payload), 0) + payload, self.ports[node]
            packet = ipv4(source, destination, payload, protocol=protocol)
            self.sent[node, packet] = protocol, port
            send(self.raw, packet, (node, 0x0800))

    def receive(self, data: bytes, source: Address, at: float) -> None:
        node, body = source[0], data[28:]
        if node == "lo" or source[2] == socket.PACKET_OUTGOING:
            return
        is_error = data[9] == socket.IPPROTO_ICMP and data[20:22] == PORT_UNREACHABLE
        if is_error and data[12:20] == body[16:20] + body[12:16]:
            # It names no flow unless it quotes, whole, a packet that this node has sent.
            protocol, port = self.sent.get((node, body), (None, None))
            self.rig.note("refusal", t=at, node=node, protocol=protocol, port=port)
            if port == self.ports[node]:
                self.ports[node] = next(self.free_ports)
        elif data[9] == socket.IPPROTO_UDP:
            port = int.from_bytes(data[20:22] if node == "crane" else data[22:24], "big")
            self.rig.note("packet", t=at, node=node, protocol=data[9], port=port, **unseal(body))
            if node == "crane":
                self.ports[node] = port
        else:
            self.rig.note("packet", t=at, node=node, protocol=data[9], port=0, **unseal(data[20:]))
            if data[9] in (OF_CRANE, OF_CONSOLE):
                self.join(node, data[9])
