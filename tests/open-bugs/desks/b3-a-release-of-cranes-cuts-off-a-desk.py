#!/usr/bin/env python3
"""A client that may only release cranes names a desk as the crane. The desk must keep its crane, and stay usable.
The control names a crane that does not exist."""

from rig import Terminal, crane, desk, hawser, main, need, now, sleep, wait


def play(control):
    t, host, breaches = Terminal(), "north-1", []
    t.certificate("yard", "DNS:yard")
    t.inventory["api"]["clients"].append(dict(name="yard", may=["release"], desks=[]))
    t.start()
    t.must(t.assign(host, desk(1), crane(1)))
    t.flow(desk(1), "commands")
    need(t.ask(host, "DELETE", f"/v1/desks/{desk(1)}", client="yard")["status"] == 403, "it may change desks")
    print(t.ask(host, "POST", f"/v1/cranes/{crane(99) if control else desk(1)}/release", client="yard"))
    sleep(1.5)
    if not t.got(crane(1), "commands", now() - 1):
        breaches.append("a client with no right to any desk has taken a desk's control")
    for node in desk(1), host:
        t.signal(node, "TERM")
        t.run(node)
    need(wait(lambda: t.assign(host, desk(2), crane(2))["status"] == 200), "the host has not come back")
    if not wait(lambda: t.assign(host, desk(1), crane(1))["status"] == 200, 5):
        remedy = hawser("take", desk(1), "--host", "127.0.4.1:9743").stderr.strip()
        breaches.append(f"after restarts of both: {t.assign(host, desk(1), crane(1))}; hawser take says: {remedy}")
    return breaches


main(play)
