#!/usr/bin/env python3
"""Every path to the crane fades for 100 ms in each second. The crane tells the centre of each lost command, so the
centre's stream must have the
trouble `deadline_missed`, and its alert. In the control the fades hit the video."""

from rig import CONTROL, DOWN, UP, Links, Prometheus, Site, main, now, sleep


def play():
    links = Links()
    site = Site(links).start()
    flows = dict(video=site.video(), commands=site.commands())
    name, prometheus, began = "video" if CONTROL else "commands", Prometheus({"centre": 9700}, "2s"), now()
    links.set(ways=[UP if CONTROL else DOWN], fade_every=1000, fade=100)
    sleep(20)
    share = len(flows[name].missing(began, now() - 1)) / len(flows[name].between(began, now() - 1))
    streams = {it["name"]: it for it in site.peer()["streams"]}
    print(
        site.row(),
        f"\n{share:.1%} of the {name} never came. Troubles: {streams[name]['troubles']}. Alerts: {prometheus.fired()}",
    )
    assert share > 0.005
    return "deadline_missed" not in streams[name]["troubles"]


main(play)
