#!/usr/bin/env python3
"""api.md: "To revoke a certificate and keep its name, append its authority's CRL to `client_ca`, and reload."

Two certificates are revoked in that way, one after the other. The second then releases the crane.
With --control the second list replaces the first. With --events it also does, and the question is
whether the revoked certificate's open stream of events ends.
"""

import subprocess
import sys
from pathlib import Path

from rig import CONTROL, Site, main, need, sleep

EVENTS = "--events" in sys.argv
NEW = "openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256 -days 365"
SIGNED = "-CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName="
CA = "openssl ca -config ca.cnf -cert ca.crt -keyfile ca.key"


def sh(command):
    subprocess.run(command, shell=True, check=True, capture_output=True)


def curl(who, page, *more):
    return [
        *f"curl -sN -m 20 --noproxy * --cert {who}.crt --key {who}.key --cacert ca.crt https://127.0.0.1:9743/v1/{page}".split(),
        *more,
    ]


def ask(*request):
    return subprocess.run(curl(*request, "-o", "answer", "-w", "%{http_code}"), capture_output=True, text=True).stdout


def play():
    sh(f"{NEW} -subj /CN=port -keyout ca.key -out ca.crt && cp ca.crt clients.pem && touch index && echo 01 >number")
    for who, name in [("host", "IP:127.0.0.1"), ("a", "DNS:tos"), ("b", "DNS:tos"), ("c", "DNS:tos")]:
        sh(f"{NEW} -subj /CN={who} -keyout {who}.key -out {who}.crt {SIGNED}{name}")
    Path("ca.cnf").write_text(
        "[ca]\ndefault_ca=it\n[it]\ndatabase=index\ncrlnumber=number\ndefault_md=sha256\ndefault_crl_days=30\n"
    )
    site = Site()
    site.tail["north"] = """[api]\nlisten = '127.0.0.1:9743'\ncertificate = 'host.crt'\nkey = 'host.key'
client_ca = 'clients.pem'\nclients = [{ name = 'tos', may = ['take', 'release'] }]\n"""
    site.start_all()
    need(all(ask(it, "cranes") == "200" for it in "abc"), "the clients are not let in")
    subprocess.Popen(curl("b", "events"), stdout=open("events", "w"))
    sleep(0.3)
    for who in "ab":
        if CONTROL or EVENTS:
            sh("cp ca.crt clients.pem")
        sh(f"{CA} -revoke {who}.crt && {CA} -gencrl >>clients.pem")
        print("reload:", site.reload("north"))
    need(ask("a", "cranes") != "200" == ask("c", "cranes"), "the first revocation has not worked")
    if EVENTS:
        sleep(3)
        ask("c", "cranes/crane-1/release", "-d", '{"operator": "after-revocation"}')
        sleep(1)
        return ["a revoked certificate still reads the events"] * ("after-revocation" in Path("events").read_text())
    status = ask("b", "cranes/crane-1/release", "-d", "{}")
    sleep(1)
    return [f"a revoked certificate's release got {status}, and the crane obeys {site.obeys() or 'nobody'}"] * (
        status == "200"
    )


main(play)
