#!/usr/bin/env python3
"""For 13 s in every 60, both radios carry only 1.5 Mbit/s from the crane, as in heavy rain. The survey's bursts meet
that twice. It must not
say FITS for 4 Mbit/s if real traffic then misses over 0.3% with the fibre cut. The control has no rain."""

from rig import CONTROL, UP, Links, background, judge_and_run, main, sleep


def play():
    links = Links()

    def rain():
        while not CONTROL:
            sleep(35), links.set("5g", "microwave", ways=[UP], mbit=1.5), sleep(13)
            links.set("5g", mbit=40), links.set("microwave", mbit=30), sleep(12)

    background(rain)
    text, crane, centre = links.survey(120)
    print(text[: text.find("For the")])
    fits, missed = judge_and_run(links, crane, centre, seconds=60)
    return fits and missed > 0.003


main(play)
