# ZD8. Repeats that overlap starve each other

Status: open

Found by the outside test of the fixes of commands (a model), on real processes.

**How it shows.** The same release or assignment is given every 60 ms without waiting, to a desk whose round trip is 80 ms. Those of the first 2 s fail, as `unconfirmed` or `not_connected`, although each has acted.

**Cause,** by reading. `Host::start` merges equal commands into one with a new ticket, so an answer to an earlier ticket confirms none.

**What would fix it.** Nothing was tried. Each command could keep its own ticket.

[Its script](../../../tests/open-bugs/drives/zd8-overlapping-repeats-starve-each-other.py) is expected to fail.
