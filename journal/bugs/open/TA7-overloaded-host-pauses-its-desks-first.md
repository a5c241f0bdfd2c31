# TA7. An overloaded host pauses its desks first, and takes in video that nobody watches

Status: open

Found by the outside test of the core (a model).

**How it shows.** The only desk, with the important crane, got 0 to 23%, while the host took in 15 to 77% of each unwatched crane.

**Cause.** A thread ranks a desk's stream by the desk's own importance and id.

**No time.** The plan, which was never built: a rank for each stream in `Pace`, which `measure_streams` reports. The host gives a desk's stream its crane's, and a crane's stream with no desk the least importance.

**Test.** `tests/open-bugs/run ta7`. It needs three idle cores, and its load depends on the machine.
