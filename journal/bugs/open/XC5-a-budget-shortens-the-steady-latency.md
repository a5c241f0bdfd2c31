# XC5. With a budget, messages leave before their steady latency

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** After a stall of the sender, some leave up to 100 ms early.

**Cause,** from reading. Messages that share a symbol all get the oldest one's time.

**Fix to try.** Seal a symbol before a message that is over 1 ms younger than its first. No fix has been built.

[Its script](../../../tests/open-bugs/streams/xc5-a-budget-lets-messages-leave-before-their-steady-latency.py) is expected to fail.
