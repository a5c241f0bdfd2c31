# RD1. A linked stream counted no miss after it had closed

Status: fixed

Found by the random test of every adapter's records.

**How it showed.** A linked reader was told of 14 late messages across two reloads, and its endpoint's counters had 13.

**Cause.** A stream's last counters are taken when it closes. Its reader can still lose what waits in it, or keep a message for too long. It is VE4, in the linked library.

**Fix.** The streams of one name share the misses that no counter has yet, so the successor counts them. What nobody has read when the last handle goes is lost.

**Cost.** A stream's `expired` and `late` can include its predecessor's last messages.

**Test.** `every_record_agrees_in_the_linked_library`. It failed before the fix.
