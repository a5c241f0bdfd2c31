"""Six cranes on one thread of a centre, each with video and commands, and one stream that is too much for the
thread. rig.py is stress/rig.py, unchanged.
SIDE=sender makes the centre the sender. RATE and SIZE are the heavy stream's, and HOGS busy programs share the
centre's core."""

import collections
import os
import subprocess

from rig import Site, centre, missed, now, own_core, processor_time, sleep


def uneven(importance=0, upload=None, logs=False, rate=100_000, size=20, seconds=7):
    """The heavy stream is the video of crane 3, or an upload of low priority of the crane `upload`. Crane 7 has no
    other stream."""
    site, back = Site(), os.environ.get("SIDE") != "sender"
    cranes = centre(site, cranes=7, deadline=60, back=back)
    video = site.streams[:6]
    commands = [it.stream(60, back=back, send=dict(priority="high")) for it in cranes[:6]]
    lows = [it.stream(60, back=back, send=dict(priority="low")) for it in cranes[3:6] if logs]
    crane = cranes[(upload or 3) - 1]
    heavy = (
        crane.stream(int(os.environ.get("DEADLINE", 1000)), back=back, send=dict(priority="low"))
        if upload
        else video[2]
    )
    for peer in cranes[2].peers:
        peer["importance"] = importance
    crane.peers[0]["public_key"] = site.key("c")  # that crane is a process of its own
    site.files["b"]["peer"].remove(crane.peers[1])
    site.files["c"]["peer"].append(crane.peers[1])
    own_core(site, "a")
    site.start()
    site.wait_for_epochs()
    for _ in range(int(os.environ.get("HOGS", 2))):
        subprocess.Popen([*site.pinned, "timeout", str(seconds + 5), "sh", "-c", "while :; do :; done"])
    for streams, how in (video, (1000, 1000, 10)), (commands, (150, 64)), (lows, (200, 200)):
        for it in streams:
            it.send(*how)
    sleep(1.5)
    assert not site.lines("a", "alarm"), "it is overloaded already"
    site.lag()
    began, cpu = now(), processor_time(site, "a")
    heavy.send(int(os.environ.get("RATE", rate)), int(os.environ.get("SIZE", size)), burst=20)
    sleep(seconds)
    ended, cpu = now(), processor_time(site, "a") - cpu
    heavy.send(*((0,) if upload else (1000, 1000, 10)))
    sleep(2.5)
    site.quiet()
    sleep(0.3)
    lag, faults = site.lag(), site.judge()

    def share(it, a=began + 1, b=ended):
        return (lambda lost, sent: lost / max(sent, 1))(*missed(it, a, b))

    result = dict(
        video=[*map(share, video)], commands=[*map(share, commands)], logs=[*map(share, lows)], heavy=[share(heavy)]
    )
    print(
        "missed from 1 s on:",
        "; ".join(f"{key} " + " ".join(f"{it:.1%}" for it in value) for key, value in result.items() if value),
    )
    for name, it in ("video 1", video[0]), ("video 3", video[2]), ("video 6", video[5]), ("heavy  ", heavy):
        slots = collections.defaultdict(list)
        for place, at in enumerate(it.sent):
            slots[int((at - began) * 10 // 1)].append(place in it.age)
        print(
            f"  {name}, each 100 ms:",
            "".join("." if all(v) else "x" if any(v) else "#" for k, v in sorted(slots.items()) if k >= 0),
        )
    result["after"] = max(
        [at - ended for it in video + commands + lows for place, at in enumerate(it.sent) if place not in it.age] + [0]
    )
    alarms = {node: sorted({(it["alarm"], it.get("peer")) for it in site.lines(node, "alarm")}) for node in "ac"}
    print(
        f"  the last miss {result['after'] * 1000:.0f} ms after the load; the centre used {cpu / seconds:.0%} of a core; the rig stalled {lag:.0f} ms; alarms {alarms}",
        *faults,
    )
    return dict(result, faults=faults)
