#!/usr/bin/env python3
"""`hawser take` moves a crane, and then `hawser desk` is given both hosts. It must find the one that has the crane.
The control waits a second between the two commands."""

from rig import Terminal, crane, desk, hawser, main, need, now, sleep, wait


def play(control):
    t, breaches = Terminal(cranes=1).start(), []
    t.flow(crane(1), "video")
    both = ["--host", "127.0.4.1:9743", "--host", "127.0.4.2:9743"]
    for turn in range(24):
        mode = ["watch", "control"][turn // 2 % 2]
        need(hawser("desk", "release", desk(1), *both).returncode == 0, "no release")
        sleep(0.3)
        need(hawser("take", crane(1), "--host", f"127.0.4.{2 - turn % 2}:9743").returncode == 0, "no take")
        sleep(1 * control)
        done = hawser("desk", mode, desk(1), crane(1), *both)
        ended = now()
        if not wait(lambda: t.got(desk(1), "video", ended), 1.5):
            breaches.append(
                f"{mode}: no video after exit status {done.returncode}: {(done.stdout + done.stderr).strip()}"
            )
        sleep(0.4)
    print(len(breaches), "of 24 went wrong")
    return breaches


main(play)
