# RR1. Commands miss more in bursts of loss than in 0.3.0

Status: open; not traced

**How it shows.** In `scripts/draw-performance`, 100 commands of 64 bytes a second miss 0.013% with the fibre cut, far relays and bursts of 20 packets. 0.3.0 missed 0.0017%.
That is about 31 of 240,000 for 4, on one seed each. They keep the 99.9%, each loss has its number, and they take 9% fewer bytes.

**Probable cause.** [Repeats that ride with later commands](../../decisions/riding-repeats.md), which send fewer packets into a burst.

[Its script](../../../tests/open-bugs/misses/rr1-commands-miss-more-in-bursts.py) is expected to fail.
