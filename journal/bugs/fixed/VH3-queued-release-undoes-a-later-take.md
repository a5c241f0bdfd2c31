# VH3. Through the API with no dates, a queued release undoes a later take

Status: fixed

Found by an outside test of recent fixes, on real processes.

**How it showed.** At a host that was paused for 1.3 s, a release beat a take that was given 0.7 s later. The take reported its failure.

**Cause.** Neither had a date. A release and then a take gave the host the same packets as [WD1's take](WD1-held-up-take-undoes-a-later-release.md), whose first SYN was lost, and then a release. The two need opposite answers.

**What failed.** 4d009c23 ordered the commands that waited at one listener by their places. That brought WD1 back, so it was undone.

**Fix.** Every take has a date ([XD18](XD18-queued-assignments-swap-places.md)), so the two cases differ. A release with none counts from when it connected, which the kernel knows of a TCP connection.

**Cost.** That of XD18.

**What remains.** The kernel does not date a connection at the Unix socket. A release with no date that waits there may be from any time of the pause. So if it acts first, a take from that pause is refused, and has no effect.

**Tests.** `a_release_with_no_date_that_has_waited_leaves_a_later_take_alone` and `a_take_that_has_waited_undoes_no_later_release`, with `a_take_with_no_date_of_its_host_is_refused_with_the_remedy`.
