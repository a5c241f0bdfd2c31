#!/usr/bin/env python3
"""A host comes back with its wall clock three days behind, and hands a direct driver expired tokens in place of its good ones.
The next restart of the relay cuts the driver off. --control has the clock one day behind. A preloaded library shifts the clock."""

from pathlib import Path

from rig import FIELD, A, Port, desk, main, sh, sleep

SHIFT = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int status = real(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec -= DAYS * 86400;
    return status;
}"""


def play(control):
    Path("shift.c").write_text(SHIFT)
    sh(f"gcc -shared -fPIC -DDAYS={1 if control else 3} shift.c -o shift.so")
    port = Port(hosts={A: [1]}, desks=[1], takeover=None).up()
    assert port.seat(A, 1, 1).body["direct"]
    port.stop(A)
    port.environment[A] = "LD_PRELOAD=/run/port/shift.so"
    port.start(A)
    sleep(3)
    assert port.drives(1, 1)
    port.stop(FIELD), port.start(FIELD)
    sleep(4)
    print(port.hawser("desk", "list", at=A).stdout, [it["message"] for it in port.log(desk(1), "obstacle")])
    return not port.drives(1, 1, 2) and "the driver is cut off from its crane, while the host has that again"


main(play)
