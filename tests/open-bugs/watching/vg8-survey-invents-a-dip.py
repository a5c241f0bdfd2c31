#!/usr/bin/env python3
"""A link has a steady 1.5 Mbit/s and a deep queue. The survey must not say that its rate falls. In the control it has
5 Mbit/s."""

from rig import CONTROL, Links, main


def play():
    links = Links({"fibre": (8, 45), "lte": (20, 5 if CONTROL else 1.5)})
    links.set("lte", queue=1500)
    lines = [it for it in links.survey(25)[0].splitlines() if it.startswith("lte  ")]
    print(*lines, sep="\n")
    assert lines
    return any("rate falls" in it for it in lines)


main(play)
