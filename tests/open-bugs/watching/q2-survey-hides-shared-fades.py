#!/usr/bin/env python3
"""Both radios lose 2% in runs of 20 datagrams, each by itself. They also fade together for 80 ms in every 5.3 s. The
survey must not say
FITS if real traffic then misses over 0.3% with the fibre cut. The control has the same fades, and no runs."""

from rig import CONTROL, Links, judge_and_run, main


def play():
    links = Links()
    links.set("5g", "microwave", loss=0 if CONTROL else 0.02, run=20, fade_every=5300, fade=80)
    text, crane, centre = links.survey(70)
    print(text[: text.find("For the")])
    fits, missed = judge_and_run(links, crane, centre, seconds=32)
    return fits and missed > 0.003


main(play)
