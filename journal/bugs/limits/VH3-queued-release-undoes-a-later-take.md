# VH3. Through the API with no dates, a queued release undoes a later take

Status: a limit

Found by an outside test of recent fixes, on real processes.

**How it shows.** At a host that is paused for 1.3 s, a release beats a take that was given 0.7 s later. The take reports its failure.

**Cause,** by reading. `release_these` counts a queued release as the later.

**What failed.** 4d009c23 ordered the commands that waited at one listener by their places. That let [an earlier take undo a confirmed release](../fixed/WD1-held-up-take-undoes-a-later-release.md), so it was undone.

**Proof.** A release and then a take give the host the same packets as WD1's take, whose first SYN was lost, and then a release. The two need opposite answers. The crane stops, and the take reports its failure, which is the safe error. Only a date in every request ends this, and to demand one would break the released clients.

[The manual](../../../docs/limits.md#commands-that-err-towards-a-stop) lists it.
