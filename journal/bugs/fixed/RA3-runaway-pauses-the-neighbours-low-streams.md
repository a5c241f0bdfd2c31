# RA3. A runaway crane pauses its neighbours' streams of low priority

Status: fixed

Found by the outside test of the core (a model). It was a regression since c538f867.

**How it showed.** While one crane's video was paused as too much for the thread, the light streams of low priority of three others were paused too.

**Cause, fix, cost and test.** Those of [RA1](RA1-important-runaway-stops-every-neighbour.md). The finder's script held once.
