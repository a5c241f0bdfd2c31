"""Video under a `budget`, on a fibre and a radio with bursts. For half a second the fibre loses 30%, or is cut."""

import gc

from cases import streams
from rig.files import Table, keygen, write_file
from rig.network import Wire, local
from rig.processes import Rig, Writer
from rig.record import Record, now, of, sleep
from rig.verdict import SPOILED, Judgement

CASES = {"budget-brief-cut": dict(seed=6100, drops=1), "budget-brief-loss": dict(seed=6200, drops=0.3)}
DEADLINE, BUDGET, ROUNDS = 0.06, 1.3, 2
# P26 allows misses for a second and two deadlines after a fault. The rounds are so far apart that each meets a healed
# fibre.
SETTLES, JUDGED, RESTS = 1 + 2 * DEADLINE, 6, 8
# What is sent so near a hold-up of the rig may have been missed because of it.
NEAR = 0.1


def play(seed: int, drops: float) -> Record:
    gc.disable()
    rig, keys = Rig(), {it: keygen(it) for it in ("crane", "centre")}
    fibre = Wire(rig.loop, 7500, 7400, 0.008, 0, seed)
    Wire(rig.loop, 7501, 7401, 0.025, 0.05, seed)

    def paths(key: str, port: int) -> list[Table]:
        return [
            {"name": name, "rate": "40Mbit/s", key: local(port + index)} for index, name in enumerate(["fibre", "5g"])
        ]

    write_file(
        "crane",
        [
            dict(
                name="centre",
                role="initiator",
                id=1,
                public_key=keys["centre"],
                path=paths("connect", 7500),
                send=[dict(name="video", gateway=local(7600), budget=BUDGET)],
            )
        ],
    )
    write_file(
        "centre",
        [
            dict(
                name="crane",
                role="responder",
                id=1,
                public_key=keys["crane"],
                path=paths("listen", 7400),
                receive=[dict(name="video", gateway=local(7700), framed=True, frame_id=0)],
            )
        ],
    )
    rig.listen(7700)
    writer = Writer(rig, "video", 7600, 1000, 1200)
    for node in keys:
        rig.start(node)
    rig.expect("message", 0)
    rig.loop.every(0.002, rig.note_lag)
    sleep(2)
    for _ in range(ROUNDS):
        fibre.drops = drops
        sleep(0.5)
        fibre.drops = 0
        sleep(SETTLES)
        began = now()
        sleep(JUDGED)
        rig.note("judged", began=began)
        sleep(RESTS)
    writer.is_on = False
    sleep(0.5)
    return rig.finish()


def judge(record: Record) -> Judgement:
    wrong, _ = streams.judge(record, lambda _: DEADLINE)
    arrived, spans, hold_ups = (
        {it["index"]: it["t"] for it in of(record, "message")},
        of(record, "judged"),
        of(record, "held_up"),
    )
    due = [it for it in of(record, "send") if any(span["began"] < it["t"] < span["t"] for span in spans)]
    missed = [it for it in due if arrived.get(it["index"], float("inf")) - it["t"] > DEADLINE]
    unexplained = [
        it for it in missed if not any(span["began"] - NEAR < it["t"] < span["t"] + NEAR for span in hold_ups)
    ]
    words = (
        f"{len(missed)} of {len(due)} missed after the fibre had healed, {len(unexplained)} of them far from a hold-up"
    )
    if len(missed) > len(due) / 1000:
        wrong.append(("recovers-fully" + SPOILED * (len(unexplained) <= len(due) / 1000), missed[0]["t"], words))
    return wrong, f"{words}, {streams.totals(record)}"
