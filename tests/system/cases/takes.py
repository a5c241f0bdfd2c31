"""Consoles take a crane from each other on lossy paths.

Meanwhile streams are removed, paths fail one way, or NATs change their ports.
"""

import itertools
import random
from collections.abc import Collection

from cases import disks, streams
from cases.disks import CONSOLES, SLACK
from cases.loaded import RESUME
from rig.files import Table, by_relay, keygen, write_file, write_relay
from rig.network import Wire, local
from rig.processes import Rig, Writer
from rig.record import Note, Record, now, of, sleep
from rig.verdict import SPOILED, Finding, Judgement

CASES = {
    "takes-plain": dict(seed=3100, fault="plain", relays=True, seconds=15),
    "takes-again": dict(seed=3150, fault="again", relays=True, seconds=15),
    "takes-removed": dict(seed=3200, fault="removed", relays=False, seconds=60),
    "takes-removed-relays": dict(seed=3300, fault="removed", relays=True, seconds=60),
    "takes-one-way": dict(seed=3400, fault="one_way", relays=True, seconds=40),
    "takes-new-port": dict(seed=3500, fault="new_port", relays=True, seconds=45),
    "takes-deaf-crane": dict(seed=3600, fault="deaf_crane", relays=True, seconds=30),
    "takes-deaf-crane-direct": dict(seed=3700, fault="deaf_crane", relays=False, seconds=30),
}
PATHS = [("fibre", 0.008), ("5g", 0.025), ("microwave", 0.040)]
DEADLINE = 0.3
# Messages a second, their size, and whether the crane sends them. `hoist` needs over a sixteenth of a path, which is
# a standby's share.
STREAMS = dict(hoist=(200, 1000, False), lights=(100, 100, False), video=(300, 1000, True), status=(200, 200, True))
# A path comes back about 2 s after its NAT entry has died.
BACK_WITHIN = 2.5
# A console hears of a hand-over 100 ms and one round trip after its instant. Until then its own take may be refused.
JUST_TAKEN = 0.1 + 2 * max(delay for _, delay in PATHS)


class Site(Rig):
    """A writer is named after its node, and `lights` and `status` add their names.

    With relays, the crane's hops have the delay and the loss.
    """

    def __init__(self, seed: int, fault: str, relays: bool) -> None:
        super().__init__()
        self.note("settings", takeover=None)
        self.note("disk", fault=None)
        keys, ports = {it: keygen(it) for it in ["crane", *CONSOLES]}, itertools.count(7500)
        self.peers: dict[str, Table] = {}
        self.hops: dict[str, list[Wire]] = {it: [] for it in keys}
        for index, (name, _) in enumerate(PATHS * relays):
            write_relay(name, 7400 + index)
            self.start(name)
        for node in keys:
            is_crane = node == "crane"
            self.peers[node] = dict(
                id=17, consoles=[dict(name=it, public_key=keys[it]) for it in CONSOLES], send=[], receive=[], path=[]
            )
            peer = self.peers[node]
            peer.update(
                dict(name="centre", role="responder")
                if is_crane
                else dict(name="crane-17", role="initiator", public_key=keys["crane"])
            )
            for index, (name, delay) in enumerate(PATHS):
                path, port = dict(name=name, rate="16Mbit/s"), 7400 + index
                if is_crane == relays:
                    is_lossy = name != "fibre" or fault in ("plain", "again", "removed")
                    self.hops[node].append(
                        Wire(self.loop, port := next(ports), 7400 + index, delay, 0.05 * is_lossy, seed)
                    )
                if relays:
                    path |= by_relay(name, port, 17, peer["role"], "16Mbit/s", 0 if is_crane else CONSOLES.index(node))
                else:
                    path["listen" if is_crane else "connect"] = local(port)
                peer["path"].append(path)
            for name, (rate, size, is_upwards) in STREAMS.items():
                port = 7310 if is_crane and name == "hoist" else next(ports)
                stream = dict(name=name, gateway=local(port), deadline=f"{DEADLINE}s")
                if is_crane == is_upwards:
                    peer["send"].append(stream)
                    Writer(self, node if name in ("hoist", "video") else f"{node}.{name}", port, rate, size)
                else:
                    peer["receive"].append(dict(stream, framed=True, frame_id=17))
                    self.listen(port, node)
            write_file(node, [peer])
            self.start(node)

    def rewrite(self, node: str, without: str | None = None) -> None:
        peer = self.peers[node]
        write_file(
            node, [{**peer, **{way: [it for it in peer[way] if it["name"] != without] for way in ("send", "receive")}}]
        )
        self.reload(node, 10)

    def plain(self, taker: str, dice: random.Random) -> None:
        self.command("take", taker)
        sleep(dice.choice([0, 0.05, 0.5]))

    def again(self, taker: str, dice: random.Random) -> None:
        """A console whose take has failed gives it again at once, as the refusal tells it to."""
        if not self.command("take", taker):
            self.command("take", taker)
        sleep(dice.choice([0, 0.05, 0.5]))

    def removed(self, taker: str, dice: random.Random) -> None:
        """One end removes a stream at some moment of the take, which a short fade may hit too."""
        node, stream, began = dice.choice([taker, "crane"]), dice.choice(["status", "status", "lights"]), now()
        hops, ways = self.hops["crane"] or self.hops[taker], dice.choice([(), (), ("up",), ("down",)])

        def fade(ways: Collection[str]) -> None:
            for hop in hops:
                hop.cut_ways = ways

        fades_at = began + dice.uniform(0.02, 0.09)
        self.loop.at(fades_at, lambda: fade(ways))
        self.loop.at(fades_at + dice.uniform(0.03, 0.2), lambda: fade(()))
        command = self.command_later("take", taker)
        sleep(dice.uniform(0.01, 0.12))
        self.rewrite(node, stream)
        command.join()
        sleep(1.3)
        self.note("settled", began=began, node=taker, stream=stream)
        self.rewrite(node)
        sleep(0.5)

    def one_way(self, taker: str, dice: random.Random) -> None:
        """The fibre's relay cannot hear the crane during the take. Then the fibre is the only way to the crane."""
        fibre, *radios = self.hops["crane"]
        fibre.cut_ways = ("up",)
        sleep(dice.choice([0.1, 0.5]))
        self.command("take", taker)
        sleep(0.5)
        for hop in radios:
            hop.cut_ways = ("down",)
        sleep(0.5)
        began = now()
        sleep(1.5)
        self.note("fibre_alone", began=began, node=taker)
        sleep(DEADLINE)
        for hop in fibre, *radios:
            hop.cut_ways = ()
        sleep(1)

    def new_port(self, taker: str, dice: random.Random) -> None:
        """The only path that is left fades, and its NAT forgets the crane's port meanwhile."""
        self.command("take", taker)
        sleep(0.5)
        last, *others = dice.sample(self.hops["crane"], 3)
        for hop in others:
            hop.cut_ways = ("up", "down")
        sleep(0.3)
        began, length = now(), dice.choice([0.04, 0.1, 0.4, 1])
        last.cut_ways = dice.choice([("up",), ("down",), ("up", "down")])
        self.loop.at(began + dice.uniform(0, length), last.change_ports)
        sleep(length)
        last.cut_ways = ()
        self.note("healed", began=began, node=taker, limit=BACK_WITHIN)
        sleep(BACK_WITHIN + DEADLINE)
        for hop in others:
            hop.cut_ways = ()
        sleep(0.3)

    def deaf_crane(self, taker: str, dice: random.Random) -> None:
        """For 3 s the fibre, which is the only path left, carries nothing towards the crane."""
        self.command("take", taker)
        sleep(0.5)
        fibre, *radios = self.hops["crane"] or self.hops[taker]
        for hop in radios:
            hop.cut_ways = ("up", "down")
        sleep(0.3)
        began, fibre.cut_ways = now(), ("down",) if self.hops["crane"] else ("up",)
        sleep(3)
        fibre.cut_ways = ()
        self.note("healed", began=began, node=taker, limit=RESUME)
        self.wait("message", now(), 8, writer=taker)
        sleep(RESUME)
        for hop in radios:
            hop.cut_ways = ()
        sleep(0.5)


def play(seed: int, fault: str, relays: bool, seconds: float) -> Record:
    dice, site = random.Random(seed), Site(seed, fault, relays)
    for node in ["crane", *CONSOLES]:
        site.expect("line", node=node, event="controller")
    sleep(1)
    site.command("take", holder := "north")
    sleep(0.5)
    until = now() + seconds
    while now() < until:
        holder = dice.choice([it for it in CONSOLES if it != holder])
        getattr(site, fault)(holder, dice)
    site.note("calm", node=of(site.record, "command", ok=True)[-1]["node"])
    sleep(1)
    return site.finish()


def video_follows_control(record: Record) -> list[Finding]:
    """A console gets only what the crane sent while it named that console."""
    changes = of(record, "controller", gateway="7310/17")
    terms = [
        (CONSOLES[it["number"]], it["t"], after["t"])
        for it, after in zip(changes, [*changes[1:], dict(t=float("inf"))])
        if it["value"]
    ]
    sent = {(it["writer"], it["index"]): it["t"] for it in of(record, "send")}
    return [
        ("same-console", it["t"], f"{it['node']} got send {it['index']} of {it['writer']}")
        for it in of(record, "message")
        if it["node"] != "crane"
        and not any(
            node == it["node"]
            and began <= it["t"]
            and sent.get((it["writer"], it["index"]), float(it["t"])) - SLACK <= end
            for node, began, end in terms
        )
    ]


def ends_agree(record: Record, epochs: dict[str, streams.Epoch]) -> tuple[list[Finding], int]:
    """An epoch that a take began and a reload ended is accounted for up to its sender's last number.

    The reload ends no other.
    """
    wrong, lines, count = [], of(record, "line"), 0
    for round in of(record, "settled"):
        during = [
            it
            for it in lines
            if round["began"] < it["t"] < round["t"]
            and it.get("stream") in STREAMS
            and it["node"] == ("crane" if STREAMS[it["stream"]][2] else round["node"])
        ]
        new = {it["epoch"] for it in of(during, "line", event="new_epoch")}
        for end in (it for it in of(during, "line", event="epoch_ended") if it["epoch"] in new):
            told, count = epochs.get(end["epoch"], streams.Epoch()).end or 0, count + 1
            if end["stream"] != round["stream"]:
                wrong.append(
                    (
                        "epoch-goes-on",
                        end["t"],
                        f"{end['stream']}'s epoch ended, and only {round['stream']} was removed",
                    )
                )
            elif told != end["next"]:
                wrong.append(
                    (
                        "ends-agree",
                        end["t"],
                        f"{end['node']} ended {end['stream']}'s {end['epoch']} at {end['next']}, and its "
                        f"receiver at {told}",
                    )
                )
    return wrong, count


def paths_carry(record: Record) -> Judgement:
    wrong, words, sends, messages = [], "", of(record, "send"), of(record, "message")
    delivered = {(it["writer"], it["index"]) for it in messages}
    due = [
        it
        for span in of(record, "fibre_alone")
        for it in of(sends, "send", writer=span["node"])
        if span["began"] < it["t"] < span["t"]
    ]
    missed = [it for it in due if (it["writer"], it["index"]) not in delivered]
    if due:
        words += f"{len(missed)} of {len(due)} commands missed on the fibre alone, "
    if len(missed) > len(due) / 1000:
        wrong.append(("whole-path", missed[0]["t"], words[:-2]))
    waits = []
    for change in of(record, "healed"):
        for writer in "crane", change["node"]:
            first = next(it["index"] for it in of(sends, "send", writer=writer) if it["t"] > change["t"])
            waits.append(
                min(
                    (it["t"] for it in of(messages, "message", writer=writer) if it["index"] >= first),
                    default=float("inf"),
                )
                - change["t"]
            )
            if waits[-1] > change["limit"]:
                wrong.append(("path-comes-back", change["t"], f"{writer} was heard {waits[-1]:.2f} s after the fade"))
    if waits:
        words += f"back within {max(waits):.2f} s of each fade, "
    is_held_up = of(record, "lag")[0]["seconds"] > DEADLINE / 2
    return [(rule + SPOILED * is_held_up, t, words) for rule, t, words in wrong], words


def rightly_refused(record: Record) -> Record:
    """A take may be refused once, if the crane has just changed to another console and this one has not been told."""
    named = [it for it in of(record, "controller", gateway="7310/17") if it["value"]]
    changes = [it for before, it in zip([{}, *named], named) if it["number"] != before.get("number")]
    failed, lines = of(record, "command", ok=False), of(record, "line", event="controller")

    def is_right(take: Note) -> bool:
        change = next((it for it in reversed(changes) if it["t"] < take["t"]), None)
        if not change or "has just taken control" not in take["says"]:
            return False
        holder = CONSOLES[change["number"]]
        told = of(lines, "line", node=take["node"], console=holder) + of(failed, "command", node=take["node"])
        return (
            holder != take["node"]
            and take["began"] - change["t"] < JUST_TAKEN
            and not any(change["t"] < it["t"] < take["began"] for it in told)
        )

    return list(filter(is_right, failed))


def judge(record: Record) -> Judgement:
    """A take that is rightly refused must have no effect, so it is left out of the record."""
    refused = rightly_refused(record)
    record = [it for it in record if it["kind"] != "command" or it not in refused]
    wrong, epochs = streams.judge(record, lambda _: DEADLINE)
    last, commands = of(record, "calm")[0]["node"], of(record, "command")
    wrong += (
        disks.Judge(record).run()
        + video_follows_control(record)
        + streams.recovers(record, ["crane", "crane.status", last, f"{last}.lights"])
    )
    wrong += [("take-works", it["t"], f"{it['node']}: {it['says']}") for it in commands if not it["ok"]]
    wrong += [("reload-works", it["t"], it["node"]) for it in of(record, "not_reloaded")]
    wrong += [
        ("epoch-goes-on", it["t"], "a fade ended an epoch")
        for change in of(record, "healed")
        for it in of(record, "ended")
        if change["began"] < it["t"] < change["t"] + change["limit"] and it["gateway"] == "7310/17"
    ]
    (disagreed, count), (starved, words) = ends_agree(record, epochs), paths_carry(record)
    return (
        wrong + disagreed + starved,
        f"{len(commands)} takes, {len(refused)} more refused, {count} epochs removed in one, "
        f"{words}{streams.totals(record)}",
    )
