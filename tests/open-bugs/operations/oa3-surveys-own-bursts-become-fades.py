#!/usr/bin/env python3
"""Three paths that never fade share one bottleneck of 20 Mbit/s, such as the centre's line (the kernel's tbf, with a
queue of 50 packets).
The survey must record no fade or loss. In the control `--up-to` keeps the bursts from filling it."""

import re
import subprocess
import tomllib

from rig import CONTROL, HAWSER, children, crane, host, sh, sleep, verdict

ends = centre, quay = host("north-1"), host(crane(1))
for it in ends:
    sh(
        f"tc -n {it.name} qdisc add dev eth0 root handle 1: tbf rate 20mbit burst 8k latency 30ms; tc -n {it.name} qdisc add dev eth0 parent 1:1 pfifo limit 50"
    )
centre.must("keygen", "--pool", "survey.secret")
addresses = {name: f"{centre.address}:740{n}" for n, name in enumerate(["fibre", "5g", "microwave"], 1)}
children.append(
    subprocess.Popen([*centre.prefix, HAWSER, "survey", "listen", *addresses.values()], stdout=subprocess.DEVNULL)
)
sleep(0.5)
quay.must(
    "survey",
    "probe",
    "quay",
    "--for",
    "60s",
    "--up-to",
    "5Mbit/s" if CONTROL else "100Mbit/s",
    *(f"--path={name}={it}" for name, it in addresses.items()),
)
judged = quay.hawser("survey", "judge", "quay", "--video", "1Mbit/s")
print(re.sub(r"For the .*\n\]", "", judged.stdout, flags=re.S), judged.stderr)
ways = [it[way] for it in tomllib.load(open("quay/survey.toml", "rb"))["paths"] for way in ("up", "down")]
longest, loss = (max(it[key] for it in ways) for key in ("longest_fade_ms", "loss"))
verdict(
    longest < 20 and loss < 0.001,
    f"the longest fade is {longest} ms, the worst loss is {loss:.2%}, and judge exits with {judged.returncode}",
)
