#!/usr/bin/env python3
"""ZL3. A `client_ca` that worked in 0.4.0 now refuses every client, and neither `check` nor the start warns.

The file has a root and its issuing authority, whose certificate has critical policies (RFC 5280 allows that, and demands it
for --inhibit, inhibitAnyPolicy). With --sha1 an old root has signed it with SHA-1. In the control it is plain.
"""

import sys

from certs import AUTHORITY, ask, client, issue, serve, sh

from rig import CONTROL, end, need

more = (
    ""
    if CONTROL
    else "-sha1"
    if "--sha1" in sys.argv
    else "-addext inhibitAnyPolicy=critical,0"
    if "--inhibit" in sys.argv
    else "-addext certificatePolicies=critical,1.2.3.4"
)
(
    issue("root", "root", key="-newkey rsa:2048"),
    issue("issuing", "issuing", "root", f"{AUTHORITY} {more}"),
    client("tos", "tos", "issuing"),
)
said = serve("root.crt", "issuing.crt")
need(": OK" in sh("openssl verify -CAfile clients.pem tos.crt", False), "OpenSSL refuses it")
status = ask("tos")
need(status in ("200", "403"), "there is no answer")
end(status != "200" and not said, f"OpenSSL accepts the client; its reload got {status}; `check` said {said}")
