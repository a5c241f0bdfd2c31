#!/usr/bin/env python3
"""A crane has fibre (8 ms) and microwave (40 ms), and no claim. Unless one end calls the video `exposed`, a cut of
the fibre must not break the
promise. The control gives the microwave a true `min_delay`."""

from rig import CONTROL, Links, Site, main, now, sleep


def play():
    links = Links({"fibre": (8, 45), "microwave": (40, 30)})
    crane, centre = (
        links.lines(route).replace('"microwave",', '"microwave", min_delay = "35ms",' if CONTROL else '"microwave",')
        for route in ("connect", "listen")
    )
    site = Site(links, crane_paths=crane, centre_paths=centre, keys="").start()
    video, _ = site.video(), site.commands()
    sleep(12)
    troubles = [it for name in site.texts for stream in site.peer(name)["streams"] for it in stream["troubles"]]
    print(
        site.row("crane-1", "centre"),
        "\ntroubles:",
        troubles,
        "survives_a_cut:",
        site.log("crane-1", "target_rate")[-1]["survives_a_cut"],
    )
    began = now()
    links.set("fibre", loss=1), sleep(81)
    sent, missing = len(video.between(began + 70, began + 80)), len(video.missing(began + 70, began + 80))
    print(
        f"the last message came {max(video.got.values()) - began:.0f} s after the cut. From 70 to 80 s, {missing} of {sent} never came"
    )
    return "exposed" not in troubles and missing > sent / 5


main(play)
