#!/usr/bin/env python3
"""The fibre is cut, and the radio loses 4% in fades. With no `[expect]`, the page of `hawser sim` calls the promise
of 99.9% broken. The run must
not then say PASS and exit with zero. The control has an `[expect]`."""

import re

from rig import CONTROL, hawser, main


def play():
    open(
        "it.toml", "w"
    ).write(f"""about = "A cut."\nseed = 1\nseconds = 20\ndeadline_ms = 60\n{"expect = { on_time = 0.999 }" if CONTROL else ""}
streams = [{{ count = 1, traffic = "steady", pps = 200, bytes = 1000 }}]
paths = [{{ name = "fibre", rate_mbit = 45, near = {{ delay_ms = 4 }}, far = {{ delay_ms = 4 }} }},
         {{ name = "5g", rate_mbit = 40, near = {{ delay_ms = 5 }}, far = {{ delay_ms = 20, loss = 0.04, burst_ms = 100 }} }}]
faults = [{{ do = "cut", path = "fibre", at_s = 2 }}]""")
    done = hawser("sim", "it.toml", "--report", "it.html", check=False)
    verdict = next(
        line.strip()
        for line in re.sub("<[^>]*>", " ", open("it.html").read()).splitlines()
        if "With one path cut" in line
    )
    print(f"exit code {done.returncode}, {re.findall('PASS|FAIL', done.stdout)}\n{verdict}")
    return done.returncode == 0 and verdict.lower().startswith("broken")


main(play)
