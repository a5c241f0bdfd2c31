# XO13. A host's reload makes a desk log commands that nobody gave

Status: open

Found by the outside test of the operator's tools (a model), on real processes.

**How it shows.** The desk logs `assigned` and then `released`.

**Cause,** from reading. An offer that is still on its way counts as new, and the true cause is dropped.

**Fix to try.** Keep the cause with the queued request, and read no offer between two epochs. No fix has been built.

[Its script](../../../tests/open-bugs/operations/xo13-a-hosts-reload-makes-a-desk-log-commands-that-nobody-gave.py) is expected to fail.
