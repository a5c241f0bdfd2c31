#!/usr/bin/env python3
"""ZL2. A client's own certificate in `client_ca` is taken for an authority, although it says CA:FALSE.

A dashboard, `viewer`, has a self-signed certificate and no rights. It is in `client_ca` beside the port's root, and works.
Its key signs a certificate for `tos`, which OpenSSL refuses. The API obeys it. In the control the root has issued `viewer`.
"""

from certs import ask, client, issue, serve, sh

from rig import CONTROL, end, need

(
    issue("root", "root"),
    client("tos", "tos", "root"),
    client("viewer", "viewer", "root" if CONTROL else None),
    client("false", "tos", "viewer"),
)
said = serve("root.crt", "viewer.crt")
need((ask("tos"), ask("viewer")) == ("200", "403"), "the rights do not work")
need("invalid CA" in sh("openssl verify -CAfile clients.pem false.crt", False) or CONTROL, "OpenSSL accepts it")
status = ask("false")
end(
    status == "200" and not said,
    f"a reload with the certificate that `viewer` has made got {status}; `check` said {said}",
)
