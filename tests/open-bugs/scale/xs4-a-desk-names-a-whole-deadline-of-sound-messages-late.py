#!/usr/bin/env python3
"""XS4. After a blackout of the crane, a desk names as `late` all that it gets for one more deadline.

A stream of 100 messages a second has a deadline of 10 s. All its paths are cut for 2 s, in which it sends nothing.
With --control there is no desk, and the application is at the host.
"""

from rig import CONTROL, DESK, LATE, MESSAGE, Port, by_sink, main, now, option, say, sleep

DEADLINE = option("deadline", 10)


def play():
    port = Port(1, 0 if CONTROL else 1, {"h1": "1"}, delays=(8, 25, 40), deadline=f"{DEADLINE}s")
    port.start_all()
    port.wait("the start", lambda: port.states("h1")["own"] == 1 and (CONTROL or port.desk_states("h1")["free"] == 1))
    if not CONTROL:
        port.assign("h1", [(1, 1)])
    port.video([1], 100)
    sleep(3)
    for cut, seconds in (True, 2), (False, DEADLINE + 6):
        healed = now()
        for pool in range(3):
            port.set_pool(pool, cut=cut)
        port.video([1], 0 if cut else 100)
        sleep(seconds)
    frames = by_sink(port.apps.rows())[DESK + 1]
    named = {n for it in frames if it.kind == LATE for n in range(it.number, it.number + it.value)}
    later = [it for it in frames if it.kind == MESSAGE and it.sent > healed + 1]
    assert len(later) > 100 * DEADLINE, "the stream has not resumed"
    wrong = [it for it in later if it.number in named and it.at - it.sent < DEADLINE / 10]
    say(f"{len(named)} messages were named late; {len(later)} were sent over a second after the blackout")
    return (
        wrong
        and f"{len(wrong)} of those were named late, though the oldest was {max(it.at - it.sent for it in wrong) * 1e3:.0f} ms old, of {DEADLINE} s"
    )


main(play, 120)
