#!/usr/bin/env python3
"""Two streams with a deadline of 5 s, one each way, meet a blackout of 1 s. It ends 4 s before any deadline.

Each loss must be reported within 100 ms of its deadline. In the control, the second stream is silent.
"""

from rig import CONTROL, Site, main, overdue, port_paths, sleep


def play():
    site = Site()
    connection = site.connection()
    port_paths(site, connection)
    there, back = connection.stream(5000), connection.stream(5000, back=True)
    site.start()
    site.wait_for_epochs()
    there.send(500, 200)
    back.send(0 if CONTROL else 500, 200)
    sleep(5)
    for is_cut, seconds in (1, 1), (0, 6):
        for wire in site.wires:
            wire.set(cut=is_cut)
        site.lag()
        sleep(seconds)
    site.quiet()
    sleep(0.5)
    faults, lag, delays = site.judge(), site.lag(), overdue(there) + overdue(back)
    late = sum(it > 0.1 + lag / 1e3 for it in delays)
    print(
        f"{late} of {len(delays)} losses were reported late, by up to {max(delays, default=0) * 1e3:.0f} ms;", end=" "
    )
    print(f"the rig stalled for {lag:.0f} ms", *faults)
    return faults or late


main(play)
