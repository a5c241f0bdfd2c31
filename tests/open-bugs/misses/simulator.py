"""For the scripts that play in virtual time."""

import json
import os
import subprocess


def simulate(*words, scenario=None):
    """The report of `hawser sim`."""
    command = [os.environ.get("HAWSER", "hawser"), "sim", "--json", *map(str, words), *["/dev/stdin"] * bool(scenario)]
    return json.loads(subprocess.run(command, input=scenario, stdout=subprocess.PIPE, text=True).stdout)
