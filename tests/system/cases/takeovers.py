"""The controller is killed, and starts again just within `takeover_after`, or well after it."""

import random

from cases import disks, streams
from cases.disks import CONSOLES, SLACK, Site
from rig.record import Record, now, of, sleep
from rig.verdict import Judgement

CASES = {"takeovers-near": dict(seed=7100, delay=None), "takeovers-far": dict(seed=7200, delay=0.04)}
TAKEOVER = 2
# How long the controller is dead in each round. The longest is the control: there a standby must get the crane.
ABSENCES = [1.5, 1.9, *[1.95] * 5, *[1.97] * 5, 3.5, 3.5]
# The documents' longest wait for a standby, after `takeover_after`.
TAKEN_WITHIN = 0.6
WATCHED = 1


def play(seed: int, delay: float | None) -> Record:
    """`delay` replaces that of every path. Each round begins with a take."""
    dice, site = random.Random(seed), Site(seed, TAKEOVER)
    for wires in site.wires.values():
        for wire in wires:
            wire.delay = delay or wire.delay
    site.start_all()
    for absence in dice.sample(ABSENCES, len(ABSENCES)):
        site.command("take", holder := dice.choice(CONSOLES))
        sleep(0.5 + dice.random() * 0.2)
        began = now()
        site.stop(holder)
        sleep(max(0, began + absence - now()))
        site.start(holder)
        sleep(WATCHED)
        site.note("round", began=began, node=holder, absence=absence)
    site.command("take", holder)
    site.note("calm", node=holder)
    sleep(1)
    return site.finish()


def judge(record: Record) -> Judgement:
    """A restart counts when its process says `ready`.

    One that the machine made too late for either rule is only counted.
    """
    wrong = streams.judge(record, lambda _: disks.DEADLINE)[0] + streams.recovers(
        record, ["crane", of(record, "calm")[0]["node"]]
    )
    wrong += [("take-works", it["t"], f"{it['node']}: {it['says']}") for it in of(record, "command", ok=False)]
    commands, in_time, too_late = of(record, "message", gateway="7310/17"), [], 0
    for round in of(record, "round"):
        began, holder = round["began"], round["node"]
        ready = min(
            (it["t"] for it in of(record, "line", node=holder, event="ready") if it["t"] > began), default=float("inf")
        )
        obeyed = [it for it in commands if began < it["t"] < round["t"]]
        others, back = (
            [it for it in obeyed if it["writer"] != holder],
            [it for it in obeyed if it["writer"] == holder and it["t"] > ready],
        )
        if others and (ready < began + TAKEOVER or others[0]["t"] < began + TAKEOVER):
            wrong.append(
                (
                    "right-console",
                    others[0]["t"],
                    f"{holder} was ready after {ready - began:.3f} s, and the crane obeyed {others[0]['writer']}",
                )
            )
        elif ready < began + TAKEOVER and not back:
            wrong.append(
                ("resumes", round["t"], f"{holder} was ready after {ready - began:.3f} s, and the crane obeyed nobody")
            )
        if ready < began + TAKEOVER:
            in_time.append(ready - began)
        elif round["absence"] < TAKEOVER:
            too_late += 1
        elif not others or others[0]["t"] > began + TAKEOVER + TAKEN_WITHIN + SLACK:
            wrong.append(("standby-takes-over", round["t"], f"{holder} died, and no standby was obeyed in time"))
        elif back:
            wrong.append(("right-console", back[0]["t"], f"{holder} took the crane back by its restart"))
    assert in_time, "no restart was in time"
    return (
        wrong,
        f"{len(in_time)} restarts in time, the latest after {max(in_time):.3f} s, {too_late} that began too "
        f"slowly, {streams.totals(record)}",
    )
