# YO4. A sound crane is shown with the misses of its desk's former crane

Status: open

Found by the outside test of the operator's tools (a model).

**How it shows.** A crane dies under a desk, which goes on to another. For up to a minute that one is `lossy`, and `status --fleet` exits with 1.

**Cause.** A desk counts its last minute by stream, and its streams outlast a change of cranes. `Health::of` gives that minute to the present crane.

**Why it is open.** The monitor samples every 5 s, so a new start of the minute there would also drop the new crane's first misses. The desk's worker has to count by assignment. No fix was built.

[Its script](../../../tests/open-bugs/operations/yo4-a-sound-crane-inherits-the-misses-of-its-desks-last.py) is expected to fail.
