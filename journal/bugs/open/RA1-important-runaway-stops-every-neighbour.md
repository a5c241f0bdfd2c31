# RA1. Important runaway stops every neighbour

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** One crane with `importance = 1` sends more than the centre's thread can take. Some video must stay whole (P32), since "it alone loses streams". With --control it sends the same with `importance = 0`.

**Cause.** A regression since c538f867. `lags` lasts one window, so `Order::place` pauses all that is behind the paused stream. Held streams should stay in `Tier::Barred`. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/stress/ra1-important-runaway-stops-every-neighbour.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
