#!/usr/bin/env python3
"""XS6. A blackout of 1 s stops a fast stream with a long deadline for seconds. It waits for messages that are never sent again.

The stream has 2,000 messages a second, a deadline of 10 s, and three clean paths with room for seven times its rate.
With --control only the quickest path is cut.
"""

from rig import CONTROL, DESK, LOST, MESSAGE, Port, by_sink, main, now, option, say, sleep


def play():
    port = Port(1, 0, {"h1": "1"}, delays=(8, 25, 40), deadline="10s")
    port.start_all()
    port.wait("the start", lambda: port.states("h1")["own"] == 1)
    port.video([1], option("rate", 2000), 1200)
    sleep(3)
    for cut, seconds in (True, 1), (False, 12):
        healed = now()
        for pool in range(1 if CONTROL else 3):
            port.set_pool(pool, cut=cut)
        sleep(seconds)
    rows = port.apps.rows()
    frames = by_sink(rows)[DESK + 1]
    resumed = min(it.at for it in frames if it.kind == MESSAGE and it.sent > healed) - healed
    lost = sum(it.value for it in frames if it.kind == LOST)
    say(
        f"{lost} messages were lost, and the first that was sent after the blackout was delivered after {resumed:.2f} s"
    )
    return resumed > 2 and f"the stream stood still for {resumed:.1f} s after the paths were back"


main(play, 120)
