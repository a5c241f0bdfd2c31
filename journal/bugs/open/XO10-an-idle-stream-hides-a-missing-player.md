# XO10. One idle stream hides a desk with no player

Status: open

Found by the outside test of the operator's tools (a model), on real processes.

**How it shows.** Its crane's seconds are `good`.

**Cause,** from reading. A port with no messages counts as one that works.

**Fix to try.** Leave out the ports that have had no message. No fix has been built.

[Its script](../../../tests/open-bugs/operations/xo10-an-idle-stream-hides-a-desk-with-no-player.py) is expected to fail.
