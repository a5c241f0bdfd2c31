#!/usr/bin/env python3
"""Both radios are 14 ms slower in the last 15 s of a survey of 90 s. `judge` names "the largest keyframe that fits".
Judged with that
keyframe, the same recording must fit. In the control they are slower from the start."""

import json

from rig import CONTROL, Links, background, hawser, main, sleep


def play():
    links = Links({"fibre": (8, 45), "5g": (20, 30), "microwave": (25, 30)})
    background(lambda: (sleep(0 if CONTROL else 75), links.set("5g", delay=34), links.set("microwave", delay=39)))
    links.survey(90)

    def judge(*more):
        return json.loads(hawser("survey", "judge", "quay", "--video", "3Mbit/s", "--json", *more, check=False).stdout)

    first = judge()
    largest = int(first["largest_keyframe_kb"])
    print("links fit:", first["links_fit"], "largest keyframe:", largest, "stalls of the links:", len(links.stalls()))
    missed = {kb: max(it["video"] for it in judge("--keyframe-kb", kb)["trials"]) for kb in (largest, largest * 3 // 4)}
    print({kb: f"{it:.3%} missed" for kb, it in missed.items()})
    return missed[largest] > 0.003


main(play)
