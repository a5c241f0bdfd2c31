#!/usr/bin/env python3
"""A crane's video is reloaded in each of five direct drives. Its totals must agree with what its camera wrote.

With --control the desk drives through the host.
"""

import http.client

from rig import FIELD, A, Port, crane, inside, main, sleep


def metrics():
    with inside(crane(1)):
        web = http.client.HTTPConnection("127.0.0.1", 9740, timeout=3)
        web.request("GET", "/metrics")
    return dict(it.rsplit(" ", 1) for it in web.getresponse().read().decode().splitlines() if it and it[0] != "#")


def play(control):
    keys = ['7300",', '7300", target_miss = "0.01%",']

    def edit(text):
        return 'metrics = "127.0.0.1:9740"\n' + text.replace('7300",', keys[0])

    port = Port({A: [1]}, desks=[1], direct=[] if control else [1], tunnel="", edits={crane(1): edit}, rate=200)
    port.shape(port.ways(crane(1), FIELD), delay=0.008)
    port.quiet = set(port.ends)
    port.up()
    early = len(port.sent[crane(1)])
    port.quiet.clear()
    for _ in range(5):
        port.seat(A, 1, 1)
        sleep(0.6)
        keys.reverse()
        port.write()
        port.reload(crane(1))
        sleep(0.6)
        assert port.unassign(A, 1).status == 200
        sleep(0.3)
    port.quiet = set(port.ends)
    sleep(5)
    values, written = metrics(), len(port.sent[crane(1)]) - early
    sent, refused = (int(values[f"hawser_{it}_messages_total"]) for it in ("sent", "refused"))
    outcomes = sum(int(it) for name, it in values.items() if name.startswith("hawser_sent_outcomes_total{outcome"))
    is_wrong = sent != outcomes or sent + refused != written
    return is_wrong and f"of {written} messages, {sent} were sent with {outcomes} outcomes, and {refused} refused"


main(play)
