#!/usr/bin/env python3
"""A service "waits for no link and no peer" (operations.md), also with ifupdown, which Debian 12 installs by default.

The machine's /etc/network/interfaces has a link with DHCP, and that link is dead at the boot. The crane's service,
which does not use it, must start within 10 s.
With --control that link has a fixed address. It needs $PROJECT, and Debian's ifupdown and isc-dhcp-client: in the
folder $DEBS, or else from `apt-get download`.
They are installed only in the throwaway machine.
"""

import os
import subprocess
import sys
import tempfile

if "DEBS" not in os.environ:
    with tempfile.TemporaryDirectory() as debs:
        if subprocess.run(
            "apt-get download ifupdown isc-dhcp-client", shell=True, cwd=debs, capture_output=True
        ).returncode:
            sys.exit(print("set $DEBS") or 2)
        sys.exit(subprocess.run([sys.executable, *sys.argv], env=dict(os.environ, DEBS=debs)).returncode)
os.environ["DEBS"] = os.path.abspath(os.environ["DEBS"])
from rig import CONTROL, STREAMS, TOP, Machine, fleet, now, package, pool, sh, until, verdict

fleet(TOP + 'centre.north.hosts.north-1 = "1"\n' + pool("fibre") + STREAMS)
deb = package()
machine = Machine(deb)
machine.install()
for name in "ifupdown", "isc-dhcp-client":
    machine.put(sh(f"ls $DEBS/{name}_*.deb").split()[0], f"/{name}.deb")
    machine.install(f"/{name}.deb")
how = "static\n    address 192.0.2.1/24" if CONTROL else "dhcp"
machine.must(
    "cat >/etc/network/interfaces", f"auto lo\niface lo inet loopback\n\nauto fib0\niface fib0 inet {how}\n".encode()
)
machine.put("fleet/cranes/crane-0001.toml", "/etc/hawser/main.toml")
# The machine has no udev to wait for.
machine.must("systemctl mask ifupdown-pre; systemctl enable networking hawser-endpoint@main")

machine = Machine(deb, machine.shut_down())
booted, is_up = now(), lambda: machine.run("sleep 0.2; systemctl is-active hawser-endpoint@main")[0] == 0
if not until(is_up, 10):
    print(machine.must("systemctl list-jobs"))
assert until(is_up, 330)
verdict(now() - booted < 10, f"the service started {now() - booted:.0f} s after the boot")
