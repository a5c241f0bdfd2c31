#!/usr/bin/env python3
"""An operator pastes a secret where the file wants a file's name. No error may show it.

1. The API's key, in PEM as the manual makes it, under `api.key`.
2. An end's key without its final `=`, under `key.file`.

In the control, the same keys name a file that does not exist.
"""

import subprocess
from pathlib import Path

from rig import CONTROL, HAWSER, Site, local, main, sh, sleep


def play():
    site = Site()
    site.end("console"), site.end("crane")
    site.stream(*site.connect(17, "console", "crane", [None]), "commands")
    site.start("console")
    site.wait(lambda: site.lines("console"), "it did not start")
    sh(
        "openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=host -keyout host.key -out host.crt"
    )
    pem, own, good = Path("host.key").read_text(), Path("console.key").read_text().strip("=\n"), site.files["console"]
    api = dict(listen=local(9743), certificate="host.crt", client_ca="host.crt", clients=[dict(name="tos")])
    shown = 0
    for name, pieces, change in (
        ("api.key", pem.splitlines()[1:3], dict(api=api | dict(key="missing" if CONTROL else pem))),
        ("key.file", [own], dict(key=dict(file="missing" if CONTROL else own))),
    ):
        site.files["console"] = good | change
        site.reload("console")
        check = subprocess.run([HAWSER, "check", "console.toml"], capture_output=True, text=True)
        sleep(1)
        log = Path("console.log").read_text() + Path("console.err").read_text()
        for place, text in ("`hawser check`", check.stdout + check.stderr), ("the service's log", log):
            is_shown = any(it in text for it in pieces)
            shown += is_shown
            print(f"{name}: {place} {'SHOWS' if is_shown else 'does not show'} the secret")
    return shown


main(play)
