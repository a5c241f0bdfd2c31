# ST3. With the fibre cut, an overloaded receiver loses commands

Status: fixed in part

Found by the outside test under faults and load (a model), on real processes.

**How it shows.** The fibre is cut, and a receiver gets a little more video than it can take. Commands of high priority miss over 0.1%. It is [O9](O9-overloaded-receiver-loses-commands.md) with less time to spare.

**Cause,** from reading. A command has under 20 ms to spare on its last path, and the thread's backlog takes that before a pause acts.

**Fix, in part.** [A socket for urgent streams](../../decisions/urgent-socket.md) took the misses from 6.3% to 0.6%, in one run each.

[Its script](../../../tests/open-bugs/stress/st3-with-a-cut-overload-takes-the-commands.py) is expected to fail.
