#!/usr/bin/env python3
"""A scenario's sender restarts, and no message ever arrives again. The page of `hawser sim` must not say that the
stream resumed.
In the control the paths are not cut, and it does."""

import json
import re

from rig import CONTROL, hawser, main


def play():
    cut = "" if CONTROL else ', { do = "cut", path = "fibre", at_s = 2.5 }'
    open(
        "it.toml", "w"
    ).write(f"""about = "A restart."\nseed = 1\nseconds = 8\ndeadline_ms = 60\nexpect = {{ on_time = 0.999 }}
streams = [{{ count = 1, traffic = "steady", pps = 200, bytes = 1000 }}]
paths = [{{ name = "fibre", rate_mbit = 45, near = {{ delay_ms = 4 }}, far = {{ delay_ms = 4 }} }}]
faults = [{{ do = "kill_sender", at_s = 2, for_s = 1 }}{cut}]""")
    done = hawser("sim", "it.toml", "--json", "--report", "it.html", check=False)
    report, page = json.loads(done.stdout), re.sub("<[^>]*>", " ", open("it.html").read())
    verdict = next(line.strip() for line in page.splitlines() if "After a restart" in line)
    print(
        f"{report['overall_on_time']:.0%} of all messages came. Exit code {done.returncode}, on time {report['on_time']:.2%}.\n{verdict}"
    )
    return report["overall_on_time"] < 0.3 and verdict.startswith("kept")


main(play)
