#!/usr/bin/env python3
"""A centre reloads with renewed tokens just as it moves four cranes to another thread. Their two paths are clean.

Nothing may be lost. In the control, the reload comes 1 s after the same move. Raise RATE if nothing moves.
"""

import signal

from rig import CONTROL, HAWSER, Site, cause_a_move, main, missed, moving_centre, now, sh, sleep


def play():
    site = Site()
    cranes = moving_centre(site)
    site.start()
    site.wait_for_epochs()
    for crane in cranes:
        for path in crane.peers[0]["path"]:
            claims = f"--id {crane.id} --role initiator --rate 10Gbit/s --valid-for 500d"
            path["token"] = sh(f"'{HAWSER}' token pool.secret {claims}")
    site.write("a")
    streams, moved = cause_a_move(site), now()
    sleep(1 if CONTROL else 0)
    site.kill("a", signal.SIGHUP)
    sleep(3)
    site.quiet()
    sleep(0.4)
    faults, lag = site.judge(), site.lag()
    counts = [missed(it, moved - 0.03)[0] for it in streams]
    print(f"the cranes missed {counts} messages; the rig stalled for {lag:.0f} ms", *faults)
    assert site.lines("a", "reloaded") and lag < 30, "no reload, or the machine stalled"
    return faults or any(counts)


main(play)
