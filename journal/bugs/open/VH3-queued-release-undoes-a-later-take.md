# VH3. Through the API with no dates, a queued release undoes a later take

Status: open; no time

Found by an outside test of recent fixes, on real processes.

**How it shows.** At a host that is paused for 1.3 s, a release beats a take that was given 0.7 s later. The take reports its failure.

**Cause,** by reading. `release_these` counts a queued release as the later.

**A fix to try.** Order queued commands by their accepts, as for desks.
