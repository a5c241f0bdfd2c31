#!/usr/bin/env python3
"""A plain take, and then a crane's release, are each given with `listed_at` and held up on their way. Meanwhile a desk is given
control, and that is confirmed. The older command then succeeds, and ends the drive.
With --control the later command is a take at the crane's host, which the older command must not undo either."""

from rig import A, B, Port, confirmed, main, sleep


def play(control):
    port, wrong = Port(direct=(), tunnel="").up(), []
    for what, host, held in ("take", B, 0.3), ("release", A, 3):
        confirmed(port.take(A, 1))
        sleep(0.5)
        date = port.date(host)
        sleep(0.5)
        if control:
            confirmed(port.take(A, 1))
        port.seat(A, 1, 1)
        sleep(held)
        answer = getattr(port, what)(host, 1, listed_at=date)
        sleep(1)
        drives = port.drives(1, 1)
        print(f"the old {what} answered {answer.status} {answer.error}; the desk drives: {drives}")
        wrong += [what] * (not drives)
    if wrong:
        return f"a dated {' and '.join(wrong)} undid an assignment that was given 0.5 s later"


main(play)
