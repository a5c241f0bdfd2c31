"""A command is confirmed, and at once the crane and all its consoles are killed.

They come back with old, empty or zeroed disks.
"""

import os
import random
import shutil

from cases.disks import ALARM_WITHIN, CONSOLES, LOSING, Site
from rig.files import sh
from rig.record import Record, now, sleep

CASES = {
    "terms-sound": dict(seed=2100, may_lose=[]),
    "terms-crane-loses": dict(seed=2200, may_lose=["crane"]),
    "terms-any-loses": dict(seed=2300, may_lose=["crane", *CONSOLES]),
}
SECONDS = 60


def back_up(site: Site) -> None:
    site.back_up()
    for node in CONSOLES:
        os.makedirs(f"{node}.state", exist_ok=True)
        shutil.copytree(f"{node}.state", f"{site.backups[-1]}-{node}")


def lose_disk(site: Site, node: str, how: str, backup: str) -> None:
    if node == "crane":
        site.lose_disk(how, backup)
        return
    os.makedirs(f"{node}.state", exist_ok=True)
    if how == "zeroed":
        sh(f"find {node}.state -type f -exec shred --exact -n 0 -z {{}} +")
    else:
        sh(f"rm -r {node}.state" + (f" && cp -a {backup}-{node} {node}.state" if how == "old" else ""))
    site.note("disk_lost", node=node, how=how)


def play(seed: int, may_lose: list[str]) -> Record:
    """In each round one disk that knows of the command survives: the crane's, or that of the console which gave it."""
    dice, site = random.Random(seed), Site(seed, None)
    site.set_disk(None)
    site.start_all()
    site.command("take", "north")
    holder: str | None = "north"
    until = now() + SECONDS
    while now() < until:
        sleep(0.5)
        back_up(site)
        verb, giver = (
            ("release", holder)
            if holder and dice.random() < 0.3
            else ("take", dice.choice([it for it in CONSOLES if it != holder]))
        )
        holder, is_confirmed = giver if verb == "take" else None, site.command(verb, giver)
        sleep(dice.choice([0, 0, 0.3]))
        starts = {node: site.fault(node, "kill") for node in [giver, *(it for it in CONSOLES if it != giver)]}
        site.stop("crane")
        if has_booted := dice.random() < 0.6:
            site.boot()
        witness = dice.choice([giver, giver, "crane"])
        for node in may_lose:
            how, backup = dice.choice(LOSING), dice.choice(site.backups[-3:])
            if node != witness and is_confirmed:
                lose_disk(site, node, how, backup)
        start_last = starts.pop(dice.choice([giver, *CONSOLES]))
        site.start("crane")
        for start in starts.values():
            start()
        sleep(dice.choice([0, 0.8, 0.8]))
        start_last()
        sleep(dice.choice([1, 1, 1, ALARM_WITHIN + 1]))
        if has_booted and holder:
            site.take_again(holder)
    site.command("take", last := dice.choice(CONSOLES))
    site.note("calm", node=last)
    sleep(1)
    return site.finish()
