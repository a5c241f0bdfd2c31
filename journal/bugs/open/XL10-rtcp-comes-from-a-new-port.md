# XL10. RTCP comes from a new port in each run

Status: open

Found by the outside test of clients (a model), on real processes.

**How it shows.** With no `rtcp_gateway`, a start, a reload and a restart give three ports.

**Cause,** from reading. That socket binds any free port.

**Fix to try.** Give that socket a `SourcePort` too. No fix has been built.

[Its script](../../../tests/open-bugs/clients/xl10-rtcp-comes-from-a-new-port-in-each-run.py) is expected to fail.
