"""Overloads, stalls and slow paths, together with other faults."""

import collections
import random
import subprocess
from collections.abc import Callable
from typing import Any

from cases import streams
from cases.port import STREAMS, Port
from rig.files import write_file
from rig.processes import Writer
from rig.record import Note, Record, now, of, sleep
from rig.verdict import SPOILED, Judgement

# The limits are those of promises.md.
ONE_IN = 1000
LOSS_REPORT, SLOWEST_PATH = 0.1, 0.045  # P14
RESUME, RESUME_CENTRE = 0.5, 2  # P23, P26
OVERLOADED, ALARM, SETTLE = 0.05, 2, 2  # P31 to P33. The alarm has the first second, and one more.
AFTER_STALL = 0.1  # P34
COMMAND, NEW_PORT = 3, 2  # P40, P65
URGENT, PEAK = ["hoist", "status"], 8


def demand(site: Port, rule: str, names: list[str], began: float) -> None:
    """Of what these streams have sent since `began`, 99.9% must be on time."""
    site.note("demand", rule=rule, streams=names, began=began)


def outage(
    site: Port, node: str, began: float, limit: float, excused: float, names: list[str] = URGENT, is_pause: bool = False
) -> None:
    """The node has just come back.

    These streams must resume within `limit`, and what is sent for `excused` may miss.
    """
    site.note("outage", node=node, began=began, limit=limit, excused=excused, streams=names, is_pause=is_pause)


def stall(site: Port, seconds: float, excused: float) -> None:
    began = now()
    site.pause("centre")
    sleep(seconds)
    site.resume("centre")
    outage(site, "centre", began, RESUME, excused, [*URGENT, "video"], is_pause=True)


def cut(site: Port, dice: random.Random) -> None:
    """The fibre of every crane, if that has a relay, or else of the watched ones."""
    sleep(3)
    site.pause("fibre") if site.relays else site.cut("fibre")


def restart(site: Port, dice: random.Random) -> None:
    sleep(2)
    for node, limit in [*((it, RESUME) for it in site.watched[:2]), ("centre", RESUME_CENTRE)]:
        began = now()
        site.stop(node)
        sleep(0.2)
        site.start(node)
        outage(site, node, began, limit, limit)
        sleep(0.8)


def reload(site: Port, dice: random.Random) -> None:
    """Each reload changes a stream of a crane that is not watched."""
    sleep(2)
    for peer in dice.sample(site.peers["centre"][len(site.watched) :], 5):
        peer["receive"][0]["delivery"] = "unordered"
        write_file("centre", site.peers["centre"])
        site.reload("centre", 0)
        sleep(1)


def hand_over(site: Port, dice: random.Random) -> None:
    sleep(2)
    for node in ["standby", "centre"] * 2:
        began = now()
        site.command("take", node, "crane0", site.elsewhere)
        outage(site, "crane0", began, RESUME, RESUME)
        sleep(1)


def new_ports(site: Port, dice: random.Random) -> None:
    """The fibre must have moved by the time that it is the only path left."""
    sleep(2.5)
    for names in ["fibre"], ["5g", "microwave"]:
        site.note("new_ports", paths=names)
        for link in site.links_of(names):
            site.loop.at(now(), link.change_ports)
        sleep(NEW_PORT + 0.5)


def overload(
    seed: int, fault: Callable[[Port, random.Random], None], receives: bool, relays: bool = True, peak: int = 0
) -> Record:
    site = Port(seed, 4, 28, receives, relays, standby=fault is hand_over)
    peak = peak or (10000 if receives else 8000)
    site.open()
    site.load(1 + PEAK + SETTLE + 2, bulk=300, slow=50)
    sleep(1)
    began, before = now(), site.load_delivered()
    site.load(PEAK, bulk=peak)
    site.loop.at(
        began + 2,
        lambda: site.note(
            "peak", began=began, delivered=(site.load_delivered() - before) / (28 * (peak + 350) * (now() - began))
        ),
    )
    fault(site, random.Random(seed))
    sleep(max(0, began + PEAK - now()))
    demand(site, "commands-get-through", URGENT, began + SETTLE)
    sleep(SETTLE)
    calm = now()
    sleep(2)
    demand(site, "all-resume", list(STREAMS), calm)
    return site.close(is_complete)


def stalls_in_a_cut(seed: int, lengths: list[float]) -> Record:
    site, dice = Port(seed, 4, 28, receives=True, relays=True), random.Random(seed)
    site.open()
    site.load(12, bulk=1000, slow=50)
    sleep(1)
    site.pause("fibre")
    began = now()
    while now() < began + 9:
        sleep(dice.uniform(0.6, 0.9))
        stall(site, dice.choice(lengths), AFTER_STALL)
    sleep(0.8)
    demand(site, "stall-costs-no-more", list(STREAMS), began)
    site.note("no_alarm", began=began)
    return site.close(is_complete)


def idle_peers(seed: int, rivals: int) -> Record:
    site = Port(seed, 2, 400, receives=True, relays=False, are_idle=True)
    site.open()
    for _ in range(rivals):
        subprocess.Popen([*site.on_centre, "timeout", "13", "sh", "-c", "while :; do :; done"])
    began = now()
    sleep(2)
    demand(site, "idle-peers-cost-nothing", [*URGENT, "video"], began)
    # P26: no more misses from 1 s and two deadlines on.
    stall(site, 4, 1.12)
    began = now()
    sleep(5)
    demand(site, "recovers-fully", [*URGENT, "video"], began)
    return site.close(is_complete)


def narrow(seed: int, paths: list[str], mbit: float, queue: float, cuts: list[str], on_time: list[str]) -> Record:
    """The links are narrow from the start, and the ends are told 45 Mbit/s."""
    site = Port(seed, 3, 0, receives=True, relays=False)
    for link in site.links_of(paths):
        link.loss = 0
        link.narrow = (mbit, queue)
    site.open()
    sleep(1)
    began = now()
    site.cut(*cuts)
    sleep(7)
    demand(site, "survives-a-cut", on_time, began)
    return site.close(is_complete)


def frames(seed: int) -> Record:
    """Video comes in frames of ten messages. The only path has three times its rate, but a queue of 3 ms."""
    site = Port(seed, 3, 0, receives=True, relays=False)
    for link in site.links["fibre"]:
        link.narrow = (15, 0.003)
    site.cut("5g", "microwave")
    site.open()
    began = now() + 2
    for writer in [it for it in site.writers if ".video." in it.name]:

        def frame(writer: Writer = writer) -> None:
            writer.is_on = True
            writer.send(10 * (now() < began + 5))
            writer.is_on = False

        site.loop.every(1 / 60, frame)
    sleep(7)
    demand(site, "fits-its-link", [*URGENT, "video"], began)
    return site.close(is_complete)


CASES = {
    "overload-none": dict(seed=3000, script=overload, fault=cut, receives=True, peak=300),
    "overload-cut-receiving": dict(seed=3100, script=overload, fault=cut, receives=True),
    "overload-cut-sending": dict(seed=3200, script=overload, fault=cut, receives=False),
    "overload-restart": dict(seed=3300, script=overload, fault=restart, receives=True),
    "overload-reload": dict(seed=3400, script=overload, fault=reload, receives=True),
    "overload-hand-over": dict(seed=3500, script=overload, fault=hand_over, receives=True),
    "overload-new-ports": dict(seed=3600, script=overload, fault=new_ports, receives=True, relays=False),
    "stalls-in-a-cut": dict(seed=3700, script=stalls_in_a_cut, lengths=[0.02, 0.05, 0.1]),
    "stalls-idle-peers": dict(seed=3800, script=idle_peers, rivals=0),
    "stalls-idle-crowded": dict(seed=3900, script=idle_peers, rivals=1),
    "narrow-short-queues": dict(
        seed=4000,
        script=narrow,
        paths=["5g", "microwave"],
        mbit=12,
        queue=0.003,
        cuts=["fibre"],
        on_time=[*URGENT, "video"],
    ),
    "narrow-last-path": dict(
        seed=4100, script=narrow, paths=["5g"], mbit=1.5, queue=0.3, cuts=["fibre", "microwave"], on_time=[]
    ),
    "narrow-last-trickle": dict(
        seed=4200, script=narrow, paths=["5g"], mbit=0.2, queue=0.01, cuts=["fibre", "microwave"], on_time=[]
    ),
    "narrow-deep-queue": dict(
        seed=4300, script=narrow, paths=["5g"], mbit=0.65, queue=2.5, cuts=["fibre", "microwave"], on_time=[]
    ),
    "narrow-frames": dict(seed=4400, script=frames),
}


def play(script: Callable[..., Record], **settings: Any) -> Record:
    return script(**settings)


class Judge:
    """A finding that holds only near a time at which the rig or a core was held up is *spoiled*. Safety never is."""

    def __init__(self, record: Record) -> None:
        self.record, self.outages = record, of(record, "outage")
        self.figures: list[str] = []
        self.sends: Record = []
        self.unplaced: collections.Counter[tuple[str, str]] = collections.Counter()
        self.wrong, epochs = streams.judge(record, lambda writer: STREAMS[writer.split(".")[1]][3])
        self.held_up = [(it["began"], it["t"]) for it in of(record, "held_up")]
        late = {(it["epoch"], it["number"] + step) for it in of(record, "late") for step in range(it["value"])}
        arrived = {
            (it["writer"], it["index"]): (it["t"], (it["epoch"], it["number"]) in late) for it in of(record, "message")
        }
        lost = {
            (origin[0], origin[1] + it["number"] + step): it["t"]
            for it in of(record, "lost")
            if (origin := epochs[it["epoch"]].origin)
            for step in range(it["value"])
        }
        # An epoch that delivers nothing does not show which sends it has numbered. So its losses are only counted.
        gateways = {str(it["port"]): (it["stream"], it["crane"]) for it in of(record, "gateway")}
        for it in of(record, "lost"):
            self.unplaced[gateways[it["gateway"].split("/")[0]]] += 0 if epochs[it["epoch"]].origin else it["value"]
        takes = of(record, "command", ok=True)
        for it in of(record, "send"):
            sender, stream, receiver = it["writer"].split(".")
            controller = ["centre", *(take["node"] for take in takes if take["t"] < it["t"])][-1]
            if receiver == "crane0" and sender != controller:
                continue
            key, due = (it["writer"], it["index"]), it["t"] + STREAMS[stream][3]
            at, is_late = arrived.get(key, (None, False))
            self.sends.append(
                dict(
                    t=it["t"],
                    stream=stream,
                    ends=(sender, receiver),
                    crane=sender if sender.startswith("crane") else receiver,
                    writer=it["writer"],
                    due=due,
                    arrived=at,
                    lost=lost.get(key),
                    is_on_time=at is not None and at <= due and not is_late,
                )
            )

    def is_spoiled(self, since: float, until: float) -> bool:
        return any(began < until and since < t + AFTER_STALL for began, t in self.held_up)

    def fail(self, rule: str, since: float, due: float, at: float, words: str) -> None:
        """What came `at` was `due` earlier. A hold-up can explain only as much as its own length and `AFTER_STALL`."""
        is_spoiled = any(
            began < due and since < t + AFTER_STALL and at - due < t - began + AFTER_STALL for began, t in self.held_up
        )
        self.wrong.append((rule + SPOILED * is_spoiled, since, words))

    def outages_of(self, send: Note) -> Record:
        return [it for it in self.outages if it["node"] in send["ends"]]

    def shares(self) -> None:
        for it in of(self.record, "demand"):
            for stream in it["streams"]:
                sends = [
                    send
                    for send in self.sends
                    if send["stream"] == stream
                    and it["began"] <= send["t"] < it["t"]
                    and not any(
                        out["began"] < send["due"] and send["t"] < out["t"] + out["excused"]
                        for out in self.outages_of(send)
                    )
                ]
                assert sends, f"nothing of {stream} was left to judge"
                missed = [send for send in sends if not send["is_on_time"]]
                clear = [send for send in missed if not self.is_spoiled(send["t"], send["due"])]
                if len(missed) * ONE_IN > len(sends):
                    self.wrong.append(
                        (
                            it["rule"] + SPOILED * (len(clear) * ONE_IN <= len(sends)),
                            missed[0]["t"],
                            f"{stream} missed {len(missed)} of {len(sends)}, {len(missed) / len(sends):.2%}",
                        )
                    )

    def reports(self) -> None:
        slowest = 0
        for send in self.sends:
            if send["arrived"]:
                continue
            outages, since = self.outages_of(send), send["due"]
            if any(
                not it["is_pause"]
                and it["began"] - LOSS_REPORT - SLOWEST_PATH < since
                and send["t"] < it["t"] + it["excused"]
                for it in outages
            ):
                continue
            if not send["lost"]:
                self.unplaced[send["stream"], send["crane"]] -= 1
                if self.unplaced[send["stream"], send["crane"]] < 0:
                    self.wrong.append(
                        ("delivered-or-numbered", send["t"], f"a message of {send['writer']} was neither")
                    )
                continue
            for it in outages:
                if it["is_pause"] and it["began"] < since + LOSS_REPORT and since < it["t"] + SLOWEST_PATH:
                    since = it["t"] + SLOWEST_PATH
            slowest = max(slowest, send["lost"] - since)
            if send["lost"] > since + LOSS_REPORT:
                self.fail(
                    "reported-in-time",
                    send["t"],
                    since + LOSS_REPORT,
                    send["lost"],
                    f"a loss of {send['writer']} took {(send['lost'] - since) * 1e3:.0f} ms",
                )
        self.figures.append(f"the slowest report took {slowest * 1e3:.0f} ms")

    def resumes(self) -> None:
        for it in self.outages:
            first: dict[str, float] = {}
            for send in self.sends:
                if it["node"] in send["ends"] and send["stream"] in it["streams"] and send["t"] > it["t"]:
                    key = f"{send['stream']} of {send['crane']}"
                    first[key] = min(
                        first.get(key, float("inf")), send["arrived"] if send["is_on_time"] else float("inf")
                    )
            for key, at in first.items():
                if at > it["t"] + it["limit"]:
                    self.fail(
                        "resumes-in-time",
                        it["t"],
                        it["t"] + it["limit"],
                        at,
                        f"{key} needed {at - it['t']:.2f} s after a fault of {it['node']}",
                    )

    def alarms(self) -> None:
        alarms = of(self.record, "line", event="alarm", alarm="overloaded")
        own = [it["t"] for it in alarms if it["node"] == "centre"]
        for it in of(self.record, "peak"):
            self.figures.append(f"{it['delivered']:.0%} of the load arrived in its first two seconds")
            if it["delivered"] < 1 - OVERLOADED and not any(it["began"] < t < it["began"] + ALARM for t in own):
                self.wrong.append(("alarm-in-time", it["began"], "the centre raised no alarm"))
        for it in of(self.record, "no_alarm"):
            for t in [t for t in own if t > it["began"]][:1]:
                self.fail("no-false-alarm", t - AFTER_STALL, t, t, "the centre raised `overloaded`")
        self.figures.append(f"{len(own)} alarms at the centre and {len(alarms) - len(own)} elsewhere")

    def operations(self) -> None:
        self.wrong += [
            ("connects", it["t"], f"{it['node']} had no epoch after 5 s") for it in of(self.record, "not_connected")
        ]
        for it in of(self.record, "ended"):
            if not any(not out["is_pause"] and out["began"] < it["t"] for out in self.outages):
                self.wrong.append(("epoch-goes-on", it["t"], f"gateway {it['gateway']}: its epoch ended"))
        for it in of(self.record, "reload")[-1:]:
            if not any(line["t"] > it["t"] for line in of(self.record, "line", event="reloaded")):
                self.wrong.append(("reload-works", it["t"], "the last reload never took effect"))
        for it in of(self.record, "command"):
            if not it["ok"] or it["t"] > it["began"] + COMMAND:
                self.wrong.append(
                    ("take-works", it["began"], f"{it['node']}, after {it['t'] - it['began']:.2f} s: {it['says']}")
                )
        named = {}
        for it in self.record:
            if it["kind"] == "controller":
                named[it["gateway"]] = ["centre", "standby"][it["number"]] if it["value"] else None
            elif (
                it["kind"] == "message"
                and (it["writer"] or "").endswith(".crane0")
                and not it["writer"].startswith(str(named.get(it["gateway"], "centre")))
            ):
                self.wrong.append(
                    (
                        "named-console",
                        it["t"],
                        f"a message of {it['writer']} came, and {named.get(it['gateway'])} was named",
                    )
                )


def is_complete(record: Record) -> bool:
    """What is sent between two epochs never gets a number, so only a record with no new epoch is waited for."""
    it = Judge(record)
    it.reports()
    has_restart = not all(out["is_pause"] for out in it.outages)
    return has_restart or all(rule != "delivered-or-numbered" for rule, _, _ in it.wrong)


def judge(record: Record) -> Judgement:
    it = Judge(record)
    for rule in it.shares, it.reports, it.resumes, it.alarms, it.operations:
        rule()
    return it.wrong, "; ".join([streams.totals(record), *it.figures])
