#!/usr/bin/env python3
"""A console's name has an address on each of two links, and one link is cut. `hawser take --host NAME` must succeed
or fail within 3 s,
and should succeed, since the console and the crane are in reach. Each link is cut in turn. In the control none is."""

from rig import (
    CONTROL,
    PUBLIC,
    Process,
    calling,
    centre,
    centre_file,
    certificate,
    crane,
    crane_file,
    listening,
    names,
    need,
    now,
    router,
    until,
    verdict,
)

names({"north-1": "10.101.0.2 10.102.0.2"})
certificate("ca"), certificate("host", "DNS:north-1"), certificate("tos", "DNS:tos")
api = dict(
    listen="0.0.0.0:9743",
    certificate="host.crt",
    key="host.key",
    client_ca="ca.crt",
    clients=[dict(name="tos", may=["take", "release"])],
)
consoles = [dict(name="north", public_key=PUBLIC["centre"]), dict(name="south", public_key=PUBLIC["south"])]
Process(crane, crane_file([listening(2, listen="10.3.0.2:7312")], role="responder", public_key=None, consoles=consoles))
Process(
    centre,
    centre_file(
        [calling(2, connect="10.3.0.2:7312", interface=None)], dict(api=api), role="initiator", consoles=consoles
    ),
)


def take():
    return crane.hawser("take", "crane", "--host", "north-1:9743")


need(until(lambda: take().returncode == 0), "no take succeeds at first")

bad = 0
for address in "10.101.0.2", "10.102.0.2":
    centre.hawser("release", "crane")
    router.firewall("forward", *[f"ip daddr {address} drop"] * (not CONTROL))
    began, done = now(), take()
    took = now() - began
    print(
        f"{'nothing' if CONTROL else address} is cut: status {done.returncode} after {took:.1f} s: {done.stdout.strip()}"
    )
    bad += done.returncode != 0 or took > 3
verdict(not bad, f"{bad} of 2 takes failed or took over 3 s")
