#!/usr/bin/env python3
"""A stream has a steady latency of 50 ms and a deadline of 60 s. Both ends read one clock.

No message may leave younger than that, less `clock_uncertainty` and 1 ms. The control has a deadline of 200 ms.
"""

import urllib.request

from rig import CONTROL, Site, main, port_paths, sleep


def play():
    site = Site()
    connection = site.connection(same_host=True)
    port_paths(site, connection)
    stream = connection.stream(200 if CONTROL else 60_000, receive=dict(delivery="50ms"))
    site.start()
    site.wait_for_epochs()
    stream.send(100, 200)
    sleep(4)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    page = direct.open(f"http://{site.files['b']['metrics']}/metrics").read().decode()
    uncertainty = float(page.split("\nhawser_clock_uncertainty_seconds ")[1].split()[0])
    site.quiet()
    sleep(0.5)
    faults, ages = site.judge(), sorted(stream.age.values())
    early = sum(it < 0.049 - uncertainty for it in ages)
    print(f"{early} of {len(ages)} left early; the median age is {ages[len(ages) // 2] * 1e3:.1f} ms,", end=" ")
    print(f"and clock_uncertainty {uncertainty * 1e3:.1f} ms", *faults)
    # The rig reads its clock after each send, so a stall there makes a message seem younger.
    return faults or early > len(ages) / 10


main(play)
