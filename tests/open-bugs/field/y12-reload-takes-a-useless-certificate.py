#!/usr/bin/env python3
"""The host's renewed certificate has its name only in the CN, so no client accepts it. `check` or the reload must
say so.
In the control it has a `subjectAltName`."""

from rig import CONTROL, Process, centre, centre_file, certificate, crane, listening, names, need, sh, until, verdict

names({"north-1": "10.101.0.2"})
certificate("ca"), certificate("host", "DNS:north-1", "-days 365"), certificate("tos", "DNS:tos")
api = dict(
    listen="0.0.0.0:9743",
    certificate="host.crt",
    key="host.key",
    client_ca="ca.crt",
    clients=[dict(name="tos", may=["reload"])],
)
far = Process(centre, centre_file([listening(0)], dict(api=api)))


def remote(command):
    return crane.hawser(command, "--host", "north-1:9743")


need(until(lambda: remote("reload").returncode == 0), "the API does not work at first")
before = centre.hawser("check", "centre.toml").stdout
sh(
    "openssl req -x509 -days 365 -key host.key -subj /CN=north-1 -CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE -out host.crt"
    + " -addext subjectAltName=DNS:north-1" * CONTROL
)
is_warned = centre.hawser("check", "centre.toml").stdout != before
first, second = remote("reload"), remote("reload")
verdict(
    second.returncode == 0 or is_warned,
    f"`check` warns: {is_warned}; the reload gave {first.returncode}, and the next command {second.returncode} {second.stdout.strip()}",
)
