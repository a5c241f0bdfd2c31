# XS7. Cranes that return together stop those that run

Status: open

Found by the outside test at the system's limits (a model), on real processes.

**How it shows.** Eight running cranes miss 80% for 2 s when 1,269 restart.

**Cause,** from reading. Handshakes are done as they are read, among the messages.

**Fix to try.** Queue handshakes apart, and give them a share of each turn, as a relay does. No fix has been built.

[Its script](../../../tests/open-bugs/scale/xs7-cranes-that-return-stop-those-that-run.py) is expected to fail.
