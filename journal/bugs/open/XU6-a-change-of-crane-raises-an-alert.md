# XU6. A change of crane raises a critical alert

Status: open

Found by the outside test of a shift (a model), on real processes.

**How it shows.** `HawserDeadlineMissed` fires for the crane that the desk has left.

**Cause,** from reading. The messages in flight count as missed.

**Fix to try.** Do not count as missed what a confirmed change of crane cuts off. No fix has been built.

[Its script](../../../tests/open-bugs/shift/xu6-a-change-of-crane-raises-a-critical-alert.py) is expected to fail.
