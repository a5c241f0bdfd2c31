# US4. Three links lose what one link recovers

Status: fixed

Found by an outside test of 0.3.0 (a model).

**How it showed.** A stream with a deadline of 2 s missed 1.7% on three lossy links that were all cut for 0.5 s in every 10 s. On one of them it missed nothing.

**Cause and fix.** Those of [XS6](XS6-a-blackout-stops-a-long-deadline.md): the gap got too few repairs. It now misses nothing, and its longest gap is 0.8 s, against 1.5. Why one link had enough was not traced.

**Cost.** 3.47 bytes for each byte, against 3.44.

**Test.** `three_lossy_links_recover_what_one_does`.
