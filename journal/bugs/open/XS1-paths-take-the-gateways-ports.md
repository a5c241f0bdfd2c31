# XS1. A large host takes its own gateways' source ports

Status: open

Found by the outside test at the system's limits (a model), on real processes.

**How it shows.** With 1,000 cameras, one restart in three moves a stream's port.

**Cause,** from reading. Paths bind random ports before later gateways bind theirs.

**Fix to try.** Bind all gateways' ports before any path's. No fix has been built.

[Its script](../../../tests/open-bugs/scale/xs1-own-sockets-take-the-gateways-ports.py) is expected to fail.
