# KL13. A displaced direct driver is told that it lost video that it has had

Status: open

Found by the outside test of the fixes of numbers (a model), on real processes. It is older than those fixes.

**How it shows.** Another desk gets control, and the crane's link is cut for 0.45 s just then. The old driver goes on as a watcher, and its new epoch begins with losses.
The first 2 to 6 of them are messages that it had in its last epoch. That is so in about one change of seven, and never through a host.

**Cause,** from reading. The host starts that watcher at `Merge::reached`, which is behind the desk's own count, and `Ended::lost_before` drops a negative gap.

**Left.** No fix was built, for lack of time. The desk could tell its host how far it has come, or skip that many numbers.

[Its script](../../../tests/open-bugs/drives/kl13-a-displaced-driver-is-told-that-it-lost-what-it-has-had.py) is expected to fail.
