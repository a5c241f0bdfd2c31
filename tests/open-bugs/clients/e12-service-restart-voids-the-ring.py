#!/usr/bin/env python3
"""100 messages with 10 s left wait in a crane's ring, and its service restarts. The program "reads what is in the
ring".

The crane has one console and no list. --control: the reader is at the initiator.
"""

import time

from rig import CONTROL, Service, attached, main, numbers_logged, numbers_lost, stream, write


def play():
    here, there = ("north", "crane") if CONTROL else ("crane", "north")
    write(here, there, receive=[stream("jobs", "10s")])
    write(there, here, send=[stream("jobs", "10s")])
    service, _ = Service(here), Service(there)
    reader = attached(here, "jobs = far.receiver('jobs')")
    attached(there, "jobs = far.sender('jobs'); jobs.wait_for_epoch(5); send(jobs, 100, 1000)")
    time.sleep(0.2)
    service.stop()
    Service(here)
    time.sleep(0.2)
    reader("drain(jobs)")
    got = len(reader.events("Message"))
    print(
        f"{got} were read, and {len(numbers_lost(reader.events()))} were lost; the log has {len(numbers_logged(service, 'jobs'))} losses"
    )
    return got < 100


main(play)
