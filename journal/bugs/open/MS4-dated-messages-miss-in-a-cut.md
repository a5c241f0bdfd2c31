# MS4. Messages that are dated back miss in a cut

Status: open

Found by an outside test of 0.3.0 (a model), on real processes.

With relays at the edge, fades of 10 ms and the fibre cut, messages that `send_at` dates 10 ms back miss 1.3%. With a deadline of 50 ms and no date, they keep the promise.
[MS2](../fixed/MS2-relays-repair-a-desks-stream-too-late.md) was the same for desks, and holds. The cause is not traced.

**Tried.** By reading, `send_at` gives the protocol the age that MS2's fix needs, through the ring's label. At 564436ad the script missed 2.97%, and its control 0.89%, in one run each.
Other programs shared those four cores and stalled them for up to 30 ms, so that shows only that the difference remains. No fix has been built.

[Its script](../../../tests/open-bugs/misses/ms4-send-at-makes-relays-repair-too-late.py) is expected to fail.
