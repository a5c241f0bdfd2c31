"""Holds a terminal's record to the promises of docs/desks.md. It reads only the applications' frames, the API's
answers and the faults."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cache

from cases.desks.terminal import DEADLINE, STREAMS, number
from rig.record import Note, Record, of
from rig.verdict import Finding

MAY_HOLD = {None, "no_answer", "unavailable"}
# After any other error, nothing has changed.
MAY_HAVE_ACTED = {*MAY_HOLD, "unconfirmed", "overtaken"}
# A fault, and the time in which its node is found again, are over so long after its start.
DOUBT, AFTERMATH = "doubt-has-a-cause", 10
UNORDERED = {index for index, (_, delivery) in enumerate(STREAMS.values()) if delivery == "unordered"}


def judge(record: Record) -> list[Finding]:
    frames = defaultdict(list)
    for it in record:
        if "gateway" in it and it["node"]:
            frames[it["gateway"]].append(it)
    sent = {(it["writer"], it["index"]): it["t"] for it in of(record, "send")}
    rights, findings = Rights(record), [("no-crash", it["t"], str(it)) for it in of(record, "crash")]
    for own in frames.values():
        findings += numbering(own)
        late = of(own, "late")
        for it in of(own, "message"):
            if it["writer"] is None:
                findings.append(("right-bytes", it["t"], str(it)))
                continue
            # The last sends may have no note yet.
            sent_by = sent.get((it["writer"], it["index"]), float(it["t"]))
            is_overdue = it["t"] - sent_by > DEADLINE
            is_named = is_overdue and any(names(report, it) for report in late)
            if is_overdue and not is_named:
                findings.append(("never-silently-late", it["t"], f"{(it['t'] - sent_by) * 1e3:.1f} ms old: {it}"))
            if not rights.allow(it, sent_by, is_named):
                rule = "only-the-controller" if it["node"].startswith("crane") else "right-crane"
                findings.append((rule, it["t"], str(it)))
    return findings


def needless_doubts(record: Record) -> list[Finding]:
    """`unavailable` lets an assignment hold for ever, so only a fault may lead to it."""
    faults = of(record, "fault")
    return [
        (DOUBT, it["t"], str(it))
        for it in of(record, "change", error="unavailable")
        if not any(it["began"] - AFTERMATH <= fault["t"] <= it["t"] for fault in faults)
    ]


def names(report: Note, message: Note) -> bool:
    return bool(report["epoch"] == message["epoch"] and 0 <= message["number"] - report["number"] < report["value"])


def numbering(frames: Record) -> Iterator[Finding]:
    """For the frames of one gateway."""
    epoch, past, offset = None, set(), None
    covered: set[int] = set()
    for it in frames:
        if it["kind"] == "epoch":
            if it["epoch"] in past:
                yield "epochs-apart", it["t"], f"it begins twice: {it}"
            epoch, covered, offset = it["epoch"], set(), None
            past.add(epoch)
        elif it["kind"] == "controller":
            pass
        elif it["epoch"] != epoch:
            yield "epochs-apart", it["t"], f"not of the present epoch: {it}"
        elif it["kind"] == "ended" and covered != set(range(it["number"])):
            yield "each-number-once", it["t"], f"{len(covered)} numbers came before {it}"
        elif it["kind"] in ("message", "lost"):
            numbers = range(it["number"], it["number"] + (it["value"] if it["kind"] == "lost" else 1))
            if not covered.isdisjoint(numbers) or (it["stream"] not in UNORDERED and numbers.start != len(covered)):
                yield "each-number-once", it["t"], f"{len(covered)} numbers came before {it}"
            covered.update(numbers)
        if it["kind"] == "message" and it["writer"]:
            if int(it["epoch"][:4], 16) != number(it["writer"].split("/")[0]):
                yield "epoch-names-its-sender", it["t"], str(it)
            if offset not in (None, it["index"] - it["number"]):
                yield "each-loss-numbered", it["t"], f"its number is not its place among the sends: {it}"
            offset = it["index"] - it["number"]


class Rights:
    """When a desk may have had a crane. A command takes effect at some time between its start and its answer."""

    def __init__(self, record: Record) -> None:
        self.about: dict[str, Record] = defaultdict(list)
        for it in of(record, "change") + of(record, "exit"):
            for key in "desk", "crane", "node":
                self.about[it.get(key) or ""].append(it)
        self.spans = cache(lambda *key: list(self.find_spans(*key)))

    def allow(self, message: Note, sent_by: float, is_late: bool = False) -> bool:
        """A release may wait out a former crane, so a command that is late, and is named so, can follow it."""
        controls, sender = message["node"].startswith("crane"), message["writer"].split("/")[0]
        desk, crane = (sender, message["node"]) if controls else (message["node"], sender)
        # A command must have been written under its assignment. Video may have been on its way.
        return any(
            began <= (sent_by if controls else message["t"]) and message["sent"] <= last_send and message["t"] <= last
            for began, last_send, last in self.spans(desk, crane, controls, is_late)
        )

    def find_spans(self, desk: str, crane: str, controls: bool, is_late: bool) -> Iterator[tuple[float, float, float]]:
        """For each assignment: its start, and the latest times of a send and of an arrival under it."""
        for grant in of(self.about[desk], "change", crane=crane):
            if grant["error"] not in MAY_HAVE_ACTED or (controls and grant["mode"] != "control"):
                continue
            last_send = math.inf if grant["error"] in MAY_HOLD else grant["t"]
            last = math.inf
            for it in self.about[desk] + (self.about[crane] if controls else []):
                if it["kind"] == "exit":
                    last_send = min(last_send, it["t"] if it["t"] > grant["t"] else math.inf)
                elif it["error"] or it["began"] < grant["t"]:
                    pass
                elif all(it[key] == grant[key] for key in ("desk", "crane", "mode")):
                    # A repeat ends no epoch, so what was written before it may arrive after it.
                    last_send = min(last_send, it["t"])
                elif it["crane"] and (not controls or (it["crane"], it["mode"]) == (crane, "control")):
                    last = min(last, it["t"])
                elif controls and not is_late and it["desk"] == desk and not it["crane"] and it.get("heard"):
                    last = min(last, it["t"])
                elif it["desk"] == desk and (it["crane"] or it.get("heard") or it["host"] == grant["host"]):
                    last_send = min(last_send, it["t"])
            yield grant["began"], last_send, last


def lies(record: Record) -> Iterator[tuple[str, Record]]:
    """Falsified records, each with the rule that it must break."""
    messages = [it for it in of(record, "message") if it["node"] and it["stream"] not in UNORDERED]
    inner = {(it["epoch"], it["number"]) for it in messages}
    one = next(it for it in messages if {(it["epoch"], it["number"] + step) for step in (-1, 1)} <= inner)

    def changed(**fields: object) -> Record:
        return [{**it, **fields} if it is one else it for it in record if it["kind"] != "late"]

    yield "only-the-controller", [{**it, "mode": "watch"} if it["kind"] == "change" else it for it in record]
    yield "right-crane", [{**it, "error": "not_free"} if it["kind"] == "change" else it for it in record]
    command = next(it for it in messages[::-1] if it["node"].startswith("crane"))
    rival = dict(kind="change", host="a", desk="desk-0000", crane=command["node"], mode="control", error=None)
    yield "only-the-controller", [*record, dict(rival, began=command["t"] - 2e-6, t=command["t"] - 1e-6)]
    yield "never-silently-late", changed(t=one["t"] + 100)
    yield "each-number-once", [it for it in record if it is not one]
    yield "each-loss-numbered", changed(index=one["index"] + 1)
    yield "epochs-apart", changed(epoch=one["epoch"][:4] + "0" * 12)
    yield "epoch-names-its-sender", changed(writer="crane-9999/video")
