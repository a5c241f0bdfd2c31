#!/usr/bin/env python3
"""A reload changes the priority of a send stream whose receiver has a steady latency of 5 s. The path is clean.

The stream must take messages again after about a round trip; 500 ms is allowed. The control has ordered delivery.
"""

from rig import CONTROL, Site, main, missed, sleep


def play():
    site = Site()
    connection = site.connection()
    connection.path([site.relay()], dict(delay=4), dict(delay=4))
    stream = connection.stream(6000, receive=dict(delivery="ordered" if CONTROL else "5s"))
    site.start()
    site.wait_for_epochs()
    stream.send(500, 200)
    sleep(2)
    stream.at_sender["priority"] = "low"
    site.reload("a")
    sleep(7)
    site.quiet()
    sleep(6.5)
    faults, (lost, sent) = site.judge(), missed(stream)
    assert site.lines("a", "reloaded"), "there was no reload"
    refused = sum(it["count"] for it in site.lines("a", "refused"))
    print(f"{lost} of {sent} messages never came, which is {lost / 500:.2f} s; {refused} were refused", *faults)
    return faults or lost > 250


main(play)
