# XT3. A burst of broadcasts holds up a centre's tunnel

Status: open

Found by `a_burst_for_a_group_is_not_kept_once_for_each_peer`, on crowded cores.

**How it shows.** 4,000 broadcasts at a centre with 248 peers keep its thread busy for 6 s in a test build. A connected crane's pings get no answer meanwhile.

**Cause,** by reading: each broadcast is copied for every peer, also those that are not connected, with no bound on a turn's work.

**Tried.** Nothing. The test leaves out the time that the thread waits for a core, so it has no expected failure.
