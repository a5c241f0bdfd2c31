#!/usr/bin/env python3
""" "If a run fails, the next one lists its changes too", also when two runs overlap.

One operator renews the tokens. While that run is at work, another adds a stolen crane to the inventory, and runs
`hawser fleet` too.
Each follows the loop of docs/operations.md: deploy what a successful run lists, and give a run that has failed again.
Every host must then have the file of the last inventory. Eight overlaps are tried. With --control the second run
starts after the first.
"""

import os
import subprocess
import threading

from rig import CONTROL, HAWSER, files_of, fleet, large_inventory, now, sh, verdict, work

sh("mkdir fast; mount -t tmpfs -o size=400m none fast")
os.chdir("fast")
renewed, revoked = large_inventory(year=2098), large_inventory('revoked_cranes = ["1900"]\n', year=2098)
assert fleet(large_inventory(), out="before").code == 0
sh("cp -a before wanted")
started = now()
assert fleet(revoked, out="wanted").code == 0
lasts, before, wanted = now() - started, files_of("before"), files_of("wanted")


def run_and_deploy(outcomes):
    done = subprocess.run([HAWSER, "fleet", "inventory.toml", "--out", "fleet"], capture_output=True, text=True)
    outcomes.append(done)
    if done.returncode == 0:
        deployed.update((file, open(f"fleet/{file}").read()) for _, file in map(str.split, done.stdout.splitlines()))


def save(inventory):
    open("next.toml", "w").write(inventory)
    os.rename("next.toml", "inventory.toml")


bad = 0
for tenths in range(1, 9):
    sh("rm -rf fleet; cp -a before fleet")
    deployed, first, second, again = dict(before), [], [], []
    save(renewed)
    thread = threading.Thread(target=run_and_deploy, args=[first])
    thread.start()
    thread.join(None if CONTROL else lasts * tenths / 10)
    save(revoked)
    run_and_deploy(second)
    thread.join()
    if first[0].returncode or second[0].returncode:
        run_and_deploy(again)
        assert again[0].returncode == 0, again
    stale = sorted(it for it in wanted if deployed[it] != wanted[it])
    print(
        f"overlap {tenths}: exit {first[0].returncode} and {second[0].returncode} ({second[0].stderr.strip()[:60]});",
        f"given again, it lists {len(again[0].stdout.splitlines())};" if again else "",
        len(stale),
        "hosts keep an old file",
        stale[:4],
    )
    bad += bool(stale)
os.chdir(work)
sh("umount fast")
verdict(bad == 0, f"in {bad} of 8 overlaps the revocation did not reach all its hosts")
