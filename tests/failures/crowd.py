"""The cranes beside the first, each with links of its own and a desk that drives it."""

from collections import defaultdict
from collections.abc import Iterator

from player import LINKS, SENT, Player, Row, local, relay_port, relays_of

# A player has sixteen writers.
CRANES_EACH = 8


def desk_of(crane: int) -> int:
    return crane + 2


class Crowd:
    """One player's share. In its record, each crane has an even number and its desk the next."""

    def __init__(self, cranes: range, seed: int, far: bool, fades: bool, elsewhere: int = 0) -> None:
        """So many of the first cranes are on other machines, and need no ports here."""
        self.elsewhere = elsewhere
        self.cranes, self.player = cranes, Player(f"record-{cranes[0]}", seed * 10_000 + cranes[0])
        # By node: the addresses of its file that become others.
        self.moves: dict[str, dict[str, str]] = defaultdict(dict)
        for index, crane in enumerate(cranes):
            own, port = self.moves[f"crane-{crane:04}"], self.port_of(crane)
            own |= {local(7300): local(port), local(7302): local(port + 2)}
            self.player.tell(f"sink {2 * index} {port + 2}")
            self.player.tell(f"sink {2 * index + 1} {7400 + 10 * desk_of(crane)}")
            for link in LINKS:
                self.player.last_hop(f"{link.name} {crane}", link, fades)
                self.player.link(link.name, delay=link.centre_ms + 8 * far)
            for step, (link, relay) in enumerate((it, relay_port(n)) for it in LINKS for n in relays_of(it)):
                self.player.wire(port + 4 + step, relay, f"{link.name} {crane}")
                self.player.wire(port + 10 + step, relay, link.name)
                own[local(relay + 1)] = local(port + 4 + step)
                self.moves[f"desk-{desk_of(crane):04}"][local(relay + 2)] = local(port + 10 + step)

    def port_of(self, crane: int) -> int:
        """Its video's. Its commands have the next but one, and its ways to the relays follow."""
        return 13000 + 16 * (crane - self.elsewhere)

    def begin(self, rate: int) -> None:
        for index, crane in enumerate(self.cranes):
            burst = max(1, rate // 250)
            self.player.tell(f"send {2 * index} {self.port_of(crane)} {rate / burst} {burst} 1200")
            self.player.tell(f"send {2 * index + 1} {7402 + 10 * desk_of(crane)} 100 1 100")

    def streams(self) -> Iterator[tuple[list[Row], int, int]]:
        """The rows of each, with its writer and its sink."""
        by_sink = defaultdict(list)
        for row in self.player.rows():
            by_sink[row.writer ^ 1 if row.kind == SENT else row.sink].append(row)
        return ((by_sink[sink], sink ^ 1, sink) for sink in range(2 * len(self.cranes)))
