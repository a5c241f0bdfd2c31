# XO2. A blind driver's crane counts as good

Status: open

Found by the outside test of the operator's tools (a model), on real processes.

**How it shows.** The desk's player has stopped reading, and every second is `good`.

**Cause,** from reading. Nothing asks whether the desk has handed a message over.

**Fix to try.** Count a port as failing while it misses most of its messages. No fix has been built.

[Its script](../../../tests/open-bugs/operations/xo2-a-blind-drivers-crane-counts-as-good.py) is expected to fail.
