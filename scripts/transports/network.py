"""The emulated networks: those of `scenarios/frontier/` and `scenarios/edge/`, and where each stream's ports are."""

from dataclasses import dataclass

DEADLINE_MS = 60
CUT_S = 3
# What each radio's 5% of loss looks like.
WEATHERS = {"bursts": 'burst_packets = 20, burst_shape = "fixed"', "fades": "burst_ms = 10"}
PLACEMENTS = ["far", "edge"]
CASES = [f"{placement}-{weather}" for placement in PLACEMENTS for weather in WEATHERS]


@dataclass(frozen=True)
class Path:
    """One stream's path. A datagram passes its ports in the order below, and its relay's site is between the hops."""

    name: str
    rate_mbit: int
    delay_ms: int
    far_ms: int
    jitter_ms: int
    near_in: int
    near_out: int
    site: int
    far_in: int
    far_out: int
    landing: int


@dataclass(frozen=True)
class Stream:
    """The application sends to `entry`, and receives at `exit`. The transport may use `spare`."""

    entry: int
    exit: int
    spare: int
    paths: list[Path]


def stream(case: str, number: int) -> Stream:
    first = 10_000 + 100 * number
    edge = case.startswith("edge")
    links = [
        ("fibre", 45, 8, 6, 0),
        ("5g", 40, 25, 3 if edge else 20, 2),
        ("microwave", 30, 40, 3 if edge else 30, 1),
    ]
    paths = [Path(*link, *range(first + 10 * place, first + 10 * place + 6)) for place, link in enumerate(links, 1)]
    return Stream(first, first + 1, first + 2, paths)


def scenario(case: str, seed: int, streams: int, seconds: int) -> str:
    """The case as a scenario file, which `hawser sim` can play too. Losses begin with the traffic, so
    that no handshake has to outlast a burst."""
    text = f"""
        about = "{case}"
        seed = {seed}
        seconds = {seconds}
        deadline_ms = {DEADLINE_MS}
        streams = [{{ count = {streams}, traffic = "console", pps = 2000, bytes = 1200 }}]
        [[faults]]
        do = "cut"
        path = "fibre"
        at_s = {CUT_S}
    """
    for path in stream(case, 0).paths:
        loss = "0.0001" if path.name == "fibre" else f"0.05, {WEATHERS[case.partition('-')[2]]}"
        text += f"""
            [[paths]]
            name = "{path.name}"
            rate_mbit = {path.rate_mbit}
            near = {{ delay_ms = {path.delay_ms - path.far_ms} }}
            far = {{ delay_ms = {path.far_ms}, jitter_ms = {path.jitter_ms} }}
            [[faults]]
            do = "degrade"
            path = "{path.name}"
            at_s = 0
            set = {{ loss = {loss} }}
        """
    return text
