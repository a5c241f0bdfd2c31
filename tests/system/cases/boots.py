"""The crane boots beside consoles that have lost their disks. Only a take may end its wait."""

import random

from cases import disks, streams, terms
from cases.disks import ALARM_WITHIN, CONSOLES, Site
from rig.record import Record, now, of, sleep
from rig.verdict import Judgement

CASES = {"boots-forgetful": dict(seed=4100, takeover=None), "boots-forgetful-takeover": dict(seed=4200, takeover=1.5)}
SECONDS = 50


def play(seed: int, takeover: float | None) -> Record:
    """The crane's disk is sound, or from before the last take."""
    dice, site = random.Random(seed), Site(seed, takeover)
    site.set_disk(None)
    site.start_all()
    site.command("take", holder := "north")
    until = now() + SECONDS
    while now() < until:
        sleep(0.5)
        site.back_up()
        site.command("take", holder := dice.choice([it for it in CONSOLES if it != holder]))
        sleep(0.5)
        site.stop("crane")
        site.boot()
        if dice.random() < 0.5:
            site.lose_disk("old", site.backups[-1])
        for node in dice.choice([[holder], [dice.choice(CONSOLES)], CONSOLES]):
            start = site.fault(node, "kill")
            terms.lose_disk(site, node, dice.choice(["empty", "zeroed"]), "")
            start()
        began = now()
        site.start("crane")
        sleep(ALARM_WITHIN + 0.5)
        site.note("waited", began=began)
        site.command("take", holder := dice.choice(CONSOLES))
    site.note("calm", node=holder)
    sleep(1)
    return site.finish()


def judge(record: Record) -> Judgement:
    wrong = streams.judge(record, lambda _: disks.DEADLINE)[0] + streams.recovers(
        record, ["crane", of(record, "calm")[0]["node"]]
    )
    waits, messages, alarms = (
        of(record, "waited"),
        of(record, "message"),
        of(record, "line", node="crane", event="alarm"),
    )
    for wait in waits:
        early = [
            it for it in messages if wait["began"] + (it["writer"] == "crane") * disks.DEADLINE < it["t"] < wait["t"]
        ]
        if early:
            wrong.append(
                (
                    "obeys-nobody",
                    early[0]["t"],
                    f"{len(early)} messages came before any take, the first from {early[0]['writer']}",
                )
            )
        elif not any(
            wait["began"] < it["t"] < wait["began"] + ALARM_WITHIN and "controller_unknown" in it.values()
            for it in alarms
        ):
            wrong.append(("no-silent-wait", wait["t"], "the crane waited, and did not raise `controller_unknown`"))
    commands = of(record, "command")
    for take, after in zip(commands, [*(it["began"] for it in commands[1:]), float("inf")]):
        obeyed = {it["writer"] for it in of(messages, "message", gateway="7310/17") if take["t"] < it["t"] < after}
        if not take["ok"] or take["node"] not in obeyed:
            wrong.append(("take-works", take["t"], f"the crane did not obey {take['node']}: {take['says']}"))
        if obeyed - {take["node"]}:
            wrong.append(("right-console", take["t"], f"after {take['node']}'s take the crane obeyed {sorted(obeyed)}"))
    return wrong, f"{len(waits)} boots, {len(commands)} takes, {streams.totals(record)}"
