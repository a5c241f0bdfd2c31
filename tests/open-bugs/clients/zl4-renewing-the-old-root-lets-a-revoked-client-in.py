#!/usr/bin/env python3
"""ZL4. A root has got a new key, whose CRL revokes a client from the time of the old one. The old key's certificate is then
renewed, so that its other clients can go on. The revoked client is obeyed again, with no warning.
With --old-crl, the old key's last CRL is still in the file in place of that renewal. The control has neither.
"""

import sys
import time

from certs import ask, client, issue, revoke, serve, sh

from rig import CONTROL, end, need

issue("old", "port"), client("tos", "tos", "old"), revoke("old")
time.sleep(1.1)
issue("new", "port"), client("good", "tos", "new"), revoke("new", "tos")
time.sleep(1.1)
has_old_crl = "--old-crl" in sys.argv and not CONTROL
CONTROL or has_old_crl or sh("openssl req -x509 -key old.key -subj /CN=port -out old.crt")
said = serve("old.crt", "new.crt", "new.crl", *["old.crl"] * has_old_crl)
need(ask("good") == "200", "the API does not work")
status = ask("tos")
end(status == "200" and not said, f"the revoked client's reload got {status}; `check` said {said}")
