"""A sender gets so little time that it pauses its gateways.

Meanwhile either end is reloaded. The judge is that of the reloads.
"""

import random
import signal
import threading

from cases import reloads
from rig.files import Table, keygen, stream
from rig.network import local
from rig.processes import Rig, Writer
from rig.record import Record, now, of, sleep
from rig.verdict import Judgement

CASES = {"pauses-reload": dict(seed=5100)}
STREAMS, DEADLINE = 8, 0.3


class Site(reloads.Site):
    def __init__(self, seed: int) -> None:
        Rig.__init__(self)
        self.note("settings", deadline=DEADLINE)
        self.deliveries, keys = ["ordered", "0.225s", "0.255s"], {it: keygen(it) for it in ("centre", "one")}

        def path(key: str) -> list[Table]:
            return [{"name": "p0", "rate": "1Gbit/s", key: local(7400)}]

        sends = [stream(f"video{it}", 7600 + it, DEADLINE, priority=["normal", "low"][it % 2]) for it in range(STREAMS)]
        receives = [
            stream(f"video{it}", 7700 + it, DEADLINE, framed=True, frame_id=0, delivery="ordered")
            for it in range(STREAMS)
        ]
        self.peers = dict(
            centre=[
                dict(name="one", role="responder", id=1, public_key=keys["one"], receive=receives, path=path("listen"))
            ],
            one=[
                dict(name="centre", role="initiator", id=1, public_key=keys["centre"], send=sends, path=path("connect"))
            ],
        )
        for index in range(STREAMS):
            self.listen(7700 + index)
        # Only `send` makes them write.
        self.cameras = [Writer(self, f"one.video{it}.centre", 7600 + it, 1e-6, 1000) for it in range(STREAMS)]

    def send(self, count: int) -> None:
        for _ in range(count):
            for writer in self.cameras:
                writer.send()

    def trickle(self, seconds: float) -> None:
        for _ in range(int(seconds * 100)):
            self.send(1)
            sleep(0.01)

    def starve(self, seconds: float) -> None:
        until = now() + seconds
        while now() < until:
            for how, count in (signal.SIGSTOP, 400), (signal.SIGCONT, 5):
                self.processes["one"].send_signal(how)
                self.send(count)


def play(seed: int) -> Record:
    dice, site = random.Random(seed), Site(seed)
    for node in site.peers:
        site.run(node)
    sleep(1)
    for node, step in [("one", "send"), ("centre", "receive"), ("one", "nothing"), ("one", "send")] * 2:
        site.starve(0.8)
        reload = threading.Thread(target=site.step, args=(node, step, random.Random(dice.random())))
        reload.start()
        site.starve(dice.choice([0, 0.1]))
        while reload.is_alive():
            site.trickle(0.05)
        site.trickle(2)
    site.note("calm")
    site.trickle(0.5)
    sleep(1)
    site.note("step", node="everyone", step="last stop")
    for node in "one", "centre":
        site.stop(node, signal.SIGTERM)
    sleep(0.3)
    return site.finish()


def judge(record: Record) -> Judgement:
    wrong, summary = reloads.judge(record)
    return (
        wrong,
        f"{summary}, {len(of(record, 'line', node='one', event='alarm', alarm='overloaded'))} alarms of overload",
    )
