#!/usr/bin/env python3
"""A time daemon slows the receiver's clock at chrony's default limit of 83,333 ppm. Nothing is paused, and the
claims are true.
No frame's `valid_until` may come, by that host's CLOCK_MONOTONIC, after the message's deadline. With --control
nothing is slewed."""

from rig import CONTROL, RAW, Pair, main, sleep

SLEW = 0 if CONTROL else -83_333


def play(run):
    deadline, claims = [(0.06, True), (0.5, False)][run % 2]
    pair = Pair(deadline=deadline, claims=claims).open()
    clocks = pair.clocks["receiver"]
    clocks.set([0 if it == RAW else SLEW for it in range(4)], lead=10**6)
    sleep(0.1)
    first = len(pair.got)
    sleep(2)
    messages = pair.got[first:]
    sleep(1.5)
    assert messages and not pair.judge()

    def true_time(reading):
        return (clocks.since + (reading - clocks.since) / (1 + SLEW / 1e6)) / 1e9

    ages = [true_time(it["valid_until"]) - pair.sent[it["index"]] for it in messages if not pair.is_named(it)]
    over = sum(it > deadline + 0.001 for it in ages)
    print(
        f"  {over} of {len(messages)} are still valid over 1 ms after their deadline of {1000 * deadline:.0f} ms; the last until {1000 * max(ages, default=0):.1f} ms"
    )
    return over


main(play, 4)
