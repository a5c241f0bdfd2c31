#!/usr/bin/env python3
"""A program stalls for 0.75 s of video, and the service reloads its stream. It must be told of every number of that
epoch.

--control: the messages are short, so that the ring is not full.
"""

from rig import CONTROL, Service, attached, main, need, numbers_lost, stream, until, write


def play():
    write("crane", "north", send=[stream("video")])
    write("north", "crane", receive=[stream("video")])
    _crane, north = Service("crane"), Service("north")
    reader = attached("north", "video = far.receiver('video')")
    attached(
        "crane",
        f"video = far.sender('video'); video.wait_for_epoch(5); send(video, 1500, 2000, {100 if CONTROL else 1200})",
    )
    write("north", "crane", receive=[stream("video", "80ms")])
    north.reload()
    reader("background(read, video)")
    told, true = until(lambda: reader.events("EpochEnded"), "the end")[0], north.log("epoch_ended")[0]
    need(true["clean"], "the end was not clean")
    numbers = numbers_lost(reader.events()) | {it["seq"] for it in reader.events("Message")}
    print(
        f"the epoch ended cleanly at {true['next']}. The program was told of {len(numbers)} numbers, and of an end at {told['next']}, clean: {told['clean']}"
    )
    return len(numbers) < true["next"]


main(play)
