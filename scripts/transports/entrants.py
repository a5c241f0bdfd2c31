"""The transports: which processes carry one stream, and with what settings.

journal/decisions/beside-the-others.md has every setting that was tried.
"""

import pathlib
import re
import subprocess
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from .network import DEADLINE_MS, Path, Stream

Command = list[object]
SECRET = "only-for-a-benchmark"


@dataclass(frozen=True)
class Bench:
    """What a transport is given to carry one stream."""

    stream: Stream
    programs: dict[str, str]
    settings: dict[str, str]
    folder: pathlib.Path

    def query(self, path: Path) -> str:
        """The settings as part of a URL. A value such as `40/24/9` has a part for each path."""
        pairs = ((key, value.split("/")) for key, value in self.settings.items() if value)
        return "&".join(f"{key}={parts[self.stream.paths.index(path) % len(parts)]}" for key, parts in pairs)


@dataclass
class Processes:
    """Those of one stream. With none at the relays' sites, each path's two hops are joined."""

    sender: list[Command]
    receiver: list[Command]
    relay: list[Command] = field(default_factory=list)
    # The one port at which all paths arrive, if they have none each.
    landing: int | None = None


def hawser(program: str) -> Callable[[Bench], Processes]:
    """The files of that version's `hawser init`, with these ports and each path's true `min_delay`."""

    def start(bench: Bench) -> Processes:
        run, stream = bench.programs[program], bench.stream
        subprocess.run([run, "init", f"--port={stream.entry}", bench.folder], check=True, stdout=subprocess.DEVNULL)

        def service(kind: str, name: str, port: Callable[[Path], int]) -> Command:
            file = bench.folder / f"{name}.toml"
            text = re.sub(r"(?m)^(same_host|metrics) = .*", "", file.read_text())
            for usual, path in enumerate(stream.paths, stream.entry + 2):
                text = text.replace(f':{usual}"]', f':{usual}"]\nmin_delay = "{path.delay_ms}ms"')
                text = text.replace(f':{usual}"', f':{port(path)}"')
            if name == "sender":
                keys = "".join(f"{key} = {value}\n" for key, value in bench.settings.items())
                text = text.replace("\ngateway =", f"\n{keys}gateway =")
            file.write_text("threads = 1\n" + text)
            return [run, kind, file]

        return Processes(
            sender=[service("endpoint", "sender", lambda path: path.near_in)],
            receiver=[service("endpoint", "receiver", lambda path: path.far_out)],
            relay=[service("relay", f"relay-{path.name}", lambda path: path.site) for path in stream.paths],
        )

    return start


def copies(bench: Bench) -> Processes:
    rig, stream = bench.programs["rig"], bench.stream
    return Processes(
        sender=[[rig, "split", stream.entry, *(path.near_in for path in stream.paths)]],
        receiver=[[rig, "merge", stream.spare, stream.exit, DEADLINE_MS - 2]],
        landing=stream.spare,
    )


def udp(port: int) -> str:
    return f"udp://127.0.0.1:{port}"


def srt_pair(program: str, bench: Bench, ports: dict[Path, int], entry: int, exit: int) -> Processes:
    """A sender that calls at the port of each of these paths, and its receiver."""
    path = next(iter(ports))
    query, calls = bench.query(path), [f"127.0.0.1:{port}" for port in ports.values()]
    source, listener = f"udp://:{entry}?rcvbuf={4 << 20}", f"srt://127.0.0.1:{path.landing}?mode=listener&{query}"
    run, quiet = bench.programs.get(program, program), "-loglevel:fatal"
    if len(ports) == 1:
        return Processes([[run, source, f"srt://{calls[0]}?{query}", quiet]], [[run, listener, udp(exit), quiet]])
    return Processes(
        sender=[[run, source, "-g", f"srt://*?type=broadcast&{query}", *calls, quiet]],
        receiver=[[run, f"{listener}&groupconnect=1", udp(exit), quiet]],
        landing=path.landing,
    )


def rist_pair(bench: Bench, ports: dict[Path, int], entry: int, exit: int) -> Processes:
    """The same. A weight of zero means a copy of everything."""
    calls = ",".join(f"rist://127.0.0.1:{port}?weight=0&{bench.query(path)}" for path, port in ports.items())
    listens = ",".join(f"rist://@127.0.0.1:{path.landing}?{bench.query(path)}" for path in ports)
    quiet = ["-v", "-1", "-S", "0"]
    return Processes(
        sender=[["ristsender", *quiet, "-i", f"udp://@127.0.0.1:{entry}", "-o", calls]],
        receiver=[["ristreceiver", *quiet, "-i", listens, "-o", udp(exit)]],
    )


Pair = Callable[[Bench, dict[Path, int], int, int], Processes]


def end_to_end(pair: Pair, *names: str) -> Callable[[Bench], Processes]:
    """Over the paths with these names, or else over all."""

    def start(bench: Bench) -> Processes:
        ports = {path: path.near_in for path in bench.stream.paths if path.name in names or not names}
        return pair(bench, ports, bench.stream.entry, bench.stream.exit)

    return start


def on_last_hops(pair: Pair) -> Callable[[Bench], Processes]:
    """Plain copies, with a gateway at each relay's site that retransmits on the last hop."""

    def start(bench: Bench) -> Processes:
        whole = copies(bench)
        hops = [pair(bench, {path: path.far_in}, path.site, bench.stream.spare) for path in bench.stream.paths]
        receivers = whole.receiver + [hop.receiver[0] for hop in hops]
        return Processes(whole.sender, receivers, relay=[hop.sender[0] for hop in hops])

    return start


@dataclass(frozen=True)
class Entrant:
    title: str
    start: Callable[[Bench], Processes]
    settings: str = ""
    # A far relay's hop has no time for a retransmission.
    needs_edge: bool = False


DEBIANS_SRT, REBUILT_SRT = partial(srt_pair, "srt-live-transmit"), partial(srt_pair, "srt-test-live")
# An SRT gateway ends with its connection, so the cut fibre's must last. A bonded SRT takes the slower paths' delay
# for drift of the clocks.
SRT = f"passphrase={SECRET} pbkeylen=16 peeridletimeo=1000000 drifttracer=0"
RIST = f"secret={SECRET} aes-type=128"
ENTRANTS = {
    "hawser": Entrant("Hawser", hawser("hawser")),
    "a4f87b33": Entrant("Hawser at a4f87b33", hawser("a4f87b33")),
    "f9762e5": Entrant("Hawser's first version, f9762e5", hawser("f9762e5")),
    "copies": Entrant("plain copies", copies),
    "rist": Entrant("RIST on all paths", end_to_end(rist_pair), f"{RIST} buffer=20 reorder-buffer=18 max-retries=1"),
    "srt": Entrant(
        "SRT with FEC, on 5G alone",
        end_to_end(DEBIANS_SRT, "5g"),
        f"{SRT} latency=15 packetfilter=fec,cols:20,rows:-2,layout:staircase,arq:never",
    ),
    "srt-bonded": Entrant("SRT, rebuilt with bonding", end_to_end(REBUILT_SRT), f"{SRT} latency=40"),
    "rist-hops": Entrant(
        "copies, and RIST on each last hop",
        on_last_hops(rist_pair),
        f"{RIST} buffer=23/23/10 rtt-min=1 rtt-max=2 reorder-buffer=0 congestion-control=0",
        needs_edge=True,
    ),
    "srt-hops": Entrant(
        "copies, and SRT on each last hop", on_last_hops(REBUILT_SRT), f"{SRT} latency=40/24/9", needs_edge=True
    ),
}
