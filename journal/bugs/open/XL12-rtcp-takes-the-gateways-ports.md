# XL12. A large centre's restart moves some source ports

Status: open

Found by the outside test of clients (a model), on real processes.

**How it shows.** With 1,000 cranes and `rtp`, 12 to 25 players get another port each time.

**Cause,** from reading. The RTCP sockets take ports that later gateways want.

**Fix to try.** Let one owner bind all fixed ports before any free one. No fix has been built.

[Its script](../../../tests/open-bugs/clients/xl12-a-centres-restart-moves-some-source-ports.py) is expected to fail.
