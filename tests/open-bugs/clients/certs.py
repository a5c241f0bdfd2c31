"""Certificates, and a centre with an API, for the scripts about `client_ca`."""

import time

from rig import HAWSER, Endpoint, Host, file_of

centre = Host()
sh = centre.sh
AUTHORITY = "-addext basicConstraints=critical,CA:TRUE"


def issue(file, name, signer=None, extensions=AUTHORITY, key="-newkey ec -pkeyopt ec_paramgen_curve:P-256"):
    signed = f"-CA {signer}.crt -CAkey {signer}.key" if signer else ""
    sh(f"openssl req -x509 -noenc {key} -subj /CN={name} -keyout {file}.key -out {file}.crt {signed} {extensions}")


def client(file, name, signer):
    issue(file, name, signer, f"-addext basicConstraints=critical,CA:FALSE -addext subjectAltName=DNS:{name}")


def revoke(signer, *files):
    open(f"{signer}.cnf", "w").write(
        f"[ca]\ndefault_ca=own\n[own]\ndatabase={signer}.index\ncrlnumber={signer}.number\ndefault_md=sha256\ndefault_crl_days=30\n"
    )
    ca = f"openssl ca -config {signer}.cnf -keyfile {signer}.key -cert {signer}.crt"
    sh(
        f": >{signer}.index; echo 01 >{signer}.number; "
        + "".join(f"{ca} -revoke {it}.crt; " for it in files)
        + f"{ca} -gencrl -out {signer}.crl"
    )


def serve(*files):
    """Starts the centre with these files as `client_ca`. Returns what `hawser check` says of that key."""
    (
        issue("hosts", "hosts"),
        issue("host", "host", "hosts", "-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"),
    )
    sh(f"cat {' '.join(files)} >clients.pem")
    api = 'api = { listen = "127.0.0.1:9743", certificate = "host.crt", key = "host.key", client_ca = "clients.pem", clients = [{ name = "tos", may = ["reload"] }, { name = "viewer" }] }'
    Endpoint(centre, "centre", file_of("centre", 'receive = [{ name = "video", gateway = "127.0.0.1:6000" }]', api))
    time.sleep(0.5)
    return [it for it in sh(f"{HAWSER} check centre.toml", False).splitlines() if "client_ca" in it]


def ask(file, path="/v1/reload"):
    """The HTTP status that this client gets."""
    post = "-H content-type:application/json -d {}" * (path == "/v1/reload")
    return sh(
        f"curl --noproxy '*' -s -o /dev/null -w '%{{http_code}}' --cacert hosts.crt --cert {file}.crt --key {file}.key {post} https://127.0.0.1:9743{path}",
        False,
    )
