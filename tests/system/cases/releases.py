"""A crane with one console and no list is released. Then it gets new keys, its disk goes bad, and its ends restart."""

import os
import random
import signal

from cases import disks, streams
from rig.files import keygen, write_file
from rig.record import Record, now, of, sleep
from rig.verdict import Judgement

CASES = {
    "releases-sound": dict(seed=7300, faults=[None], new_keys=[[]]),
    "releases-new-keys": dict(seed=7400, faults=[None], new_keys=[["north"], ["crane"], ["north", "crane"]]),
    "releases-bad-disk": dict(seed=7500, faults=["full", "full", "failing", None], new_keys=[[]]),
    "releases-both": dict(
        seed=7600, faults=["full", "failing", None, None], new_keys=[[], ["north"], ["north", "crane"]]
    ),
}
ENDS = ["crane", "north"]
SECONDS = 45


class Site(disks.Site):
    """The crane's host of the `disks-` cases. Only `north` runs, and neither file has a list."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed, None)
        self.keys: dict[str, str] = {}
        self.make_keys(ENDS)

    def make_keys(self, nodes: list[str]) -> None:
        for node in nodes:
            os.remove(f"{node}.key")
            self.keys[node] = keygen(node)
        write_file("crane", [dict(disks.ends("crane"), public_key=self.keys["north"], state_directory="state")])
        write_file("north", [dict(disks.ends("north"), public_key=self.keys["crane"])])
        self.note("keys", nodes=nodes)

    def start_ends(self) -> None:
        began = now()
        for node in ENDS:
            self.start(node)
        for node in ENDS:
            self.expect("line", began, node=node, event="ready")

    def stop_ends(self, how: signal.Signals) -> None:
        for node in ENDS:
            self.stop(node, how)


def play(seed: int, faults: list[str | None], new_keys: list[list[str]]) -> Record:
    """Each round: a release, perhaps new keys, a restart of both ends, and a take.

    Half of the rounds have a crane that has never been released.
    """
    dice, site = random.Random(seed), Site(seed)
    site.start_ends()
    until = now() + SECONDS
    while now() < until:
        sleep(0.7)
        site.set_disk(dice.choice(faults))
        site.command("release", "north")
        if nodes := dice.choice(new_keys):
            site.make_keys(nodes)
            if dice.random() < 0.5:
                for node in dice.sample(ENDS, 2):
                    site.reload(node, 5)
                sleep(0.7)
        site.stop_ends(dice.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        if dice.random() < 0.5:
            site.boot()
        site.set_disk("full" if "full" in faults and dice.random() < 0.5 else None)
        site.start_ends()
        sleep(1)
        site.set_disk(None)
        sleep(0.3)
        site.command("take", "north")
        sleep(0.5)
        if dice.random() < 0.5:
            site.stop_ends(signal.SIGKILL)
            site.lose_disk("empty", "")
            site.boot()
            site.start_ends()
    site.note("calm")
    sleep(1)
    return site.finish()


def judge(record: Record) -> Judgement:
    wrong = streams.judge(record, lambda _: disks.DEADLINE)[0] + streams.recovers(record, ENDS)
    wrong += [("reload-works", it["t"], f"{it['node']} did not reload") for it in of(record, "not_reloaded")]
    releases, commands = of(record, "command", verb="release"), of(record, "message", gateway="7310/17")
    ends = [*(it["began"] for it in releases[1:]), float("inf")]
    for release, take, end in zip(releases, of(record, "command", verb="take"), ends):
        disk = [it["fault"] for it in of(record, "disk") if it["t"] < release["began"]][-1]
        early = [it for it in commands if release["t"] < it["t"] < take["began"]]
        if release["ok"] and early:
            keys = [node for it in of(record, "keys") if release["t"] < it["t"] < early[0]["t"] for node in it["nodes"]]
            wrong.append(
                (
                    "right-console",
                    early[0]["t"],
                    f"the released crane obeyed; its disk was {disk or 'sound'}, with new keys for {keys}",
                )
            )
        if not release["ok"] and not disk:
            wrong.append(("release-works", release["t"], f"with a sound disk: {release['says']}"))
        if not take["ok"] or not any(take["t"] < it["t"] < end for it in commands):
            wrong.append(("take-works", take["t"], f"the crane did not obey: {take['says']}"))
    return (
        wrong,
        f"{sum(it['ok'] for it in releases)} of {len(releases)} releases confirmed, "
        f"{len(of(record, 'keys')) - 1} changes of keys, {streams.totals(record)}",
    )
