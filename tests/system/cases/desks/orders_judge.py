"""Holds every command's answer, and every message that reaches a crane, to the rules of control.

A confirmed command and a host's message are both *facts*: at some time between `began` and `t`, the crane was one of
the `holders`'. A fact that contradicts an earlier one needs a cause between the two. So the rules compare only the
order of events, and a slow machine makes none of them fail, but for that of takeovers.
"""

import math
from collections.abc import Iterator

from cases.desks.judge import MAY_HAVE_ACTED as MAY_HAVE_ASSIGNED
from cases.desks.judge import Rights
from cases.desks.terminal import HOSTS
from rig.record import Note, Record, of
from rig.verdict import Finding, Outcome

TAKEOVER, TAKEOVER_AFTER = "takeover-has-a-cause", 1.5
REVOCATION, REVOKED_WITHIN = "revocation-holds", 1
# A take that fails in any other way has changed nothing.
MAY_HAVE_ACTED = {None, "unconfirmed", "no_answer"}
# Commands that are given within this time may count in either order.
SAME_TIME = 0.05
# A drain's offer, or a takeover, may be on its way for so long, since no fault here lasts longer.
ON_ITS_WAY = 6
# So many short failures of a host can add up to a takeover.
SERIES = 5


def judge(record: Record) -> list[Finding]:
    rights, sends = Rights(record), {(it["writer"], it["index"]): it["t"] for it in of(record, "send")}
    findings = [("right-bytes", it["t"], str(it)) for it in of(record, "read", writer=None)]
    for ban in of(record, "revoked"):
        for it in of(record, "read") + of(record, "message") + of(record, "plc"):
            is_its = str(it["writer"]).startswith(ban["desk"])
            if is_its and ban["began"] + REVOKED_WITHIN < it["sent"] and it["t"] < ban["t"]:
                findings.append((REVOCATION, it["t"], f"{it} follows {ban}"))
    for name in of(record, "settings")[0]["homes"]:
        crane = Crane(record, name)
        for it in crane.facts:
            if it["kind"] in ("read", "change"):
                findings += crane.explain(it)
        for it in of(record, "read", node=name) + of(record, "message", node=name):
            if it["writer"]:
                sent_by = sends.get((it["writer"], it["index"]), float(it["t"]))
                # From here on, `t` is a time before which the application did not have it.
                it = dict(it, t=it.get("began", it["t"]))
                findings += crane.check_spell(it, sent_by)
                if it["kind"] == "read" and it["writer"].startswith("desk") and not rights.allow(it, sent_by):
                    findings.append(("only-the-controller", it["t"], str(it)))
    return findings


class Crane:
    def __init__(self, record: Record, name: str) -> None:
        settings = of(record, "settings")[0]
        self.name, self.home, self.has_takeover = name, settings["homes"][name], settings["takeover"]
        self.takes, self.drains = of(record, "take", crane=name), of(record, "drain")
        self.grants = of(record, "change", crane=name, mode="control")
        self.boots, self.faults = of(record, "boot", node=name), of(record, "fault")
        facts: Record = [dict(it, holders={it["host"]}) for it in self.takes + self.grants]
        facts += [dict(it, holders=set()) for it in of(record, "release", crane=name)]
        facts += [dict(it, holders=set(HOSTS) - {it["host"]}) for it in self.drains]
        for it in of(record, "read", node=name):
            if (host := str(it["writer"]).split("/")[0]) in HOSTS:
                facts.append(dict(it, began=it["sent"], host=host, holders={host}, error=None))
        self.facts = sorted((it for it in facts if it["error"] is None), key=lambda it: -it["began"])
        self.against = {host: [it for it in self.facts if host not in it["holders"]] for host in HOSTS}
        self.drive_ends = [self.drive_ends_by(it) for it in self.grants]

    def last_against(self, host: str, before: float) -> Note | None:
        return next((it for it in self.against[host] if it["t"] < before), None)

    def takers(self, old: Note, new: Note, keeping: bool = False) -> set[str]:
        """Who may have taken it between two facts. No take acts after its answer, or undoes a later command."""
        is_command = old["kind"] in ("take", "release")
        return {
            it["host"]
            for it in self.takes
            if it["error"] in MAY_HAVE_ACTED and old["began"] <= it["t"] and it["began"] <= new["t"]
            if not (is_command and it["given_by"] < old["began"] - SAME_TIME)
            if it.get("keeps") or not keeping
        }

    def explain(self, new: Note) -> Iterator[Finding]:
        host = new["host"]
        release = next((it for it in self.against[host] if not it["holders"] and it["t"] < new["began"]), None)
        if release and not self.takers(release, new):
            yield "release-holds", new["t"], f"{new} follows {release}"
            return
        old = self.last_against(host, new["began"])
        if not old or host in self.takers(old, new):
            return
        if host == self.home and any(old["began"] <= it["t"] <= new["t"] for it in self.boots):
            return
        if old["kind"] == "drain" and host == self.home and self.may_wait(old):
            return
        [other], since = set(HOSTS) - {host}, old["began"] - ON_ITS_WAY
        if self.is_drained(other, since, new["t"]):
            return
        if not self.has_takeover:
            yield "only-a-command-moves", new["t"], f"{new} follows {old}"
        elif not self.count_faults(other, since, new["t"]):
            yield TAKEOVER, new["t"], f"{new} follows {old}"

    def is_drained(self, host: str, since: float, until: float) -> bool:
        return any(it["host"] == host and since <= it["undone"] and it["began"] <= until for it in self.drains)

    def count_faults(self, host: str, since: float, until: float) -> int:
        return sum(it["node"] == host and since <= it["t"] and it["began"] <= until for it in self.faults)

    def needs_take(self, old: Note, new: Note) -> bool:
        """Whether only a plain take can have moved it between two facts. A host's take ends what led to a drain or a
        takeover."""
        if new["host"] in self.takers(old, new, keeping=True):
            return False
        [other] = old["holders"]
        takes = (it for it in self.takes if (it["host"], it["error"]) == (other, None) and it["t"] < new["began"])
        taken = max((it["began"] for it in takes), default=-math.inf)
        since = max(taken, old["began"] - ON_ITS_WAY)
        is_silent = old["kind"] == "drain" or new["t"] - old["began"] >= TAKEOVER_AFTER
        has_failed = is_silent or self.count_faults(other, taken, new["t"]) >= SERIES
        is_taken_over = self.has_takeover and has_failed and self.count_faults(other, since, new["t"])
        return not is_taken_over and not self.is_drained(other, since, new["t"])

    def drive_ends_by(self, grant: Note) -> float:
        """A drive ends at a release, and at a plain take that moves the crane. It outlasts a drain or a takeover."""
        since, ends = [it for it in self.facts if grant["t"] < it["began"]], math.inf
        for new in reversed(since):
            if new["began"] > ends:
                break
            if not new["holders"]:
                ends = min(ends, new["t"])
            elif new["kind"] != "drain":
                old = self.last_against(new["host"], new["began"])
                if not old or old["began"] <= grant["t"]:
                    old = dict(grant, holders={grant["host"]} - new["holders"])
                if old["holders"] and self.needs_take(old, new):
                    ends = min(ends, new["t"])
        return ends

    def may_wait(self, drain: Note) -> bool:
        """Whether nobody is known to have had it between its last boot and this drain."""
        booted = max((it["t"] for it in self.boots if it["t"] < drain["t"]), default=math.inf)
        had = (it for it in self.facts if it["kind"] != "drain")
        return booted < math.inf and not any(booted < it["began"] and it["t"] < drain["began"] for it in had)

    def check_spell(self, message: Note, sent_by: float) -> Iterator[Finding]:
        sender = message["writer"].split("/")[0]
        if sender in HOSTS:
            last = self.last_against(sender, message["t"])
            if last and sent_by < last["began"]:
                yield "one-spell", message["t"], f"{message} outlasts {last}"
        elif all(
            ends < message["t"]
            for it, ends in zip(self.grants, self.drive_ends)
            if it["desk"] == sender and it["began"] <= sent_by and it["error"] in MAY_HAVE_ASSIGNED
        ):
            yield "assignment-ends", message["t"], str(message)


def self_test(seed: int) -> Outcome:
    """Each story must hold, and must break its rule once it is changed or added to."""

    def note(kind: str, began: float, host: str = "a", **more: object) -> Note:
        times = dict(began=began, given_by=began, t=began + 1, undone=began + 1)
        return dict(times, kind=kind, host=host, crane="crane", node="crane", error=None) | more

    def read(writer: str, sent: float, at: float | None = None) -> Record:
        fields = dict(writer=f"{writer}/stream", index=sent, sent=sent)
        return [dict(fields, kind="send", t=sent), {**note("read", at or sent, t=at or sent), **fields}]

    take, release, by_b = note("take", 10), note("release", 20), note("take", 20, "b")
    grant = note("change", 12, desk="desk", mode="control")
    of_a, of_b, of_desk, stalled = read("a", 40), read("b", 40), read("desk", 40), read("desk", 15, 40)
    moves, ends, drain = "only-a-command-moves", "assignment-ends", note("drain", 20)
    driven, fault = [grant, *of_desk], note("fault", 18, node="a")
    retaken, held = [*driven, note("take", 18), by_b], dict(by_b, given_by=17, keeps=True, error="unconfirmed")
    ban = note("revoked", 38, t=41, desk="desk")
    failed_drain = dict(drain, began=16, t=17, undone=17, error=1)
    # This story and the later ones have `takeover_after`.
    takeover = (TAKEOVER, [note("fault", 20, node="a"), *of_b], [note("fault", 20, node="cranes"), *of_b])
    # The rule, the true story and the false one. Each follows `take`.
    stories = [
        (moves, [by_b, *of_b], [by_b, *of_a]),
        (moves, [dict(by_b, error="unconfirmed"), *of_b], [dict(by_b, error="overtaken"), *of_b]),
        (moves, [dict(by_b, error="no_answer"), *of_a], [dict(by_b, error="no_answer"), *read("a", 30), *of_b]),
        (moves, [by_b, note("take", 20, t=30), *of_a], [by_b, note("take", 19, t=30), *of_a]),
        (moves, [note("drain", 20), *of_b], [note("drain", 20), *of_a]),
        (moves, [by_b, note("boot", 30), *of_a], [note("boot", 30), *of_b]),
        (moves, [by_b, grant], [by_b, dict(grant, began=30, t=31)]),
        ("release-holds", [dict(release, error="unconfirmed"), *of_a], [release, *of_a]),
        ("release-holds", [release, note("take", 30), *of_a], [release, note("boot", 30), *of_a]),
        ("release-holds", [release, note("take", 20, t=30), *of_a], [release, note("take", 19, t=30), *of_a]),
        ("one-spell", read("a", 15, 40), [by_b, note("take", 30), *read("a", 15, 40)]),
        (ends, [grant, *stalled], [grant, release, *stalled]),
        (ends, [*driven, note("take", 30)], [*driven, by_b, note("take", 30)]),
        (ends, [*driven, drain], [*driven, drain, note("release", 30, "b")]),
        (ends, [*driven, drain, note("take", 30, "b")], [*driven, drain, note("take", 30)]),
        (ends, [*driven, failed_drain, by_b], [*driven, dict(failed_drain, host="b"), by_b]),
        (ends, [*driven, failed_drain, by_b], [*driven, failed_drain, note("take", 18), by_b]),
        ("only-the-controller", [grant, *stalled], [grant, dict(grant, desk="next", began=20, t=21), *stalled]),
        (ends, [*driven, dict(by_b, keeps=True)], [*driven, dict(by_b, keeps=True), note("take", 30)]),
        (ends, [*retaken, dict(held, given_by=19)], [*retaken, held]),
        (REVOCATION, [*driven, dict(ban, began=39.5)], [*driven, ban]),
        ("right-bytes", of_a, [dict(of_a[1], writer=None)]),
        takeover,
        (ends, [*driven, fault, by_b], [*driven, dict(fault, node="b"), by_b]),
        (ends, [*driven, fault, by_b], [*driven, fault, *read("a", 19.9), by_b]),
    ]
    findings = []
    for index, (rule, true, false) in enumerate(stories):
        start = [dict(kind="settings", homes=dict(crane="a"), takeover=index >= stories.index(takeover)), take]
        if judge(start + true) or rule not in {it[0] for it in judge(start + false)}:
            findings.append(("lie-is-caught", 0.0, f"story {index} was misjudged for `{rule}`"))
    return Outcome(findings, f"{len(stories) - len(findings)} of {len(stories)} lies were caught", [], [])
