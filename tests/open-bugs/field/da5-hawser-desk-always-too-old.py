#!/usr/bin/env python3
"""`hawser desk control --host` over a link with a round trip of 260 ms, to a sound and idle host, must work. In the
control it is 100 ms.
It uses field/rig.py and its delay_line.py, unchanged."""

from players import OwnDesk

from rig import CONTROL, certificate, crane, delay, sh, verdict, work

certificate("ca"), certificate("host", "IP:10.101.0.2"), certificate("tos", "DNS:tos")
api = dict(
    listen="10.101.0.2:9743",
    certificate=f"{work}/host.crt",
    key=f"{work}/host.key",
    client_ca=f"{work}/ca.crt",
    clients=[dict(name="tos", may=["assign"])],
)


class WithApi(OwnDesk):
    def write(self):
        self.inventory["api"] = api
        files = super().write()
        sh("sed -i s/:9743/:9744/ fleet/relays/*.toml")
        return files


WithApi().assign(1)
delay(0, 50 if CONTROL else 130)
print(
    "curl:",
    crane.sh(
        """curl -s --noproxy '*' --cert tos.crt --key tos.key --cacert ca.crt -X PUT https://10.101.0.2:9743/v1/desks/desk-0001 -d '{"crane":"crane-0001","mode":"control"}'"""
    ),
)
tries = [crane.hawser("desk", "control", "desk-0001", "crane-0002", "--host", "10.101.0.2:9743") for _ in range(4)]
failed = [it.stdout.strip() for it in tries if it.returncode]
verdict(not failed, f"{len(failed)} of 4 commands have failed: {set(failed)}")
