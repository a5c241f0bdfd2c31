#!/usr/bin/env python3
"""Requests on connections that were opened 0.8 s ahead, as a pool or a proxy does. --control connects when it sends."""

import http.client
import json

from rig import A, Port, address, crane, desk, main, sleep


def play(control):
    port, wrong = Port(direct=[1], takeover="3s", tunnel="", rate=20).up(), []

    def ahead():
        it = http.client.HTTPSConnection(address(A), 9743, context=port.tls["tos"], timeout=5)
        control or it.connect()

        def ask(method, path, **body):
            it.request(method, path, json.dumps(body))
            answer = it.getresponse()
            return answer.status, answer.read()[:90]

        return ask

    for d in 1, 2:
        ask = ahead()
        sleep(0.3), port.seat(A, d, 1), sleep(0.4)
        it, drives = ask("DELETE", f"/v1/desks/{desk(d)}"), port.drives(d, 1)
        print(f"(a) a bare release of desk {d}, 0.4 s after its assignment's 200:", it, "drives:", drives)
        wrong += ["a"] * drives
        port.seat(A, d, 1), sleep(0.2)
        ask, first = ahead(), port.date(A)
        sleep(0.3)
        second = port.date(A)
        sleep(0.4)
        assert ask("DELETE", f"/v1/desks/{desk(d)}", listed_at=first)[0] == 200
        it, drives = port.assign(A, d, 1, listed_at=second), port.drives(d, 1)
        print("(b) an assignment listed 0.4 s before a dated release was sent:", it.error or 200, "drives:", drives)
        wrong += ["b"] * drives
        port.unassign(A, d), sleep(0.2)
        ask, first = ahead(), port.date(A)
        sleep(0.3)
        second = port.date(A)
        sleep(0.4)
        assert ask("PUT", f"/v1/desks/{desk(d)}", crane=crane(1), mode="control", listed_at=first)[0] == 200
        it = port.assign(A, 3 - d, 1, listed_at=second)
        print("(c) an assignment listed 0.4 s before another desk's came:", it.error or 200)
        wrong += ["c"] * (it.status == 200)
        port.unassign(A, 1), port.unassign(A, 2)
    return wrong and f"cases {wrong}"


main(play, 60)
