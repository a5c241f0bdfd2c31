# D14. In a flood of events, an unframed receiver's reports wait

Status: fixed

**How it showed.** The unframed receivers of one process together had over 10,000 events, and went on at over 1,000 a second. An overload does that, and so can a
failover of over 250 cranes. Their `lost`, `late` and `link_down` lines then waited up to a minute, where 100 ms are promised.
SIGKILL lost those that waited, so a late message might never be named.

**Cause.** [The budget of lines](../../decisions/log-budget.md) applied to them in a flood.

**Fix.** Such a stream has no share of the budget, and the detector of floods is gone. Each loss goes to the writing thread at once. The stream's own limit decides only whether it is merged with those of the same millisecond.

**Tests.** `no_report_waits_in_a_flood`, `no_report_waits_in_a_long_flood` and `over_its_limit_an_unframed_receiver_merges_its_losses_and_names_them_with_no_poll`, in `hawser-daemon/src/log/stream.rs`.
One test demanded at most 20,000 lines from 500 unframed streams in an overload, which is the bug itself. Its limit now applies to streams that have frames, and its check of every number to the others.

**Cost.** An overloaded host with many unframed receivers writes as many lines as a4f87b33 did.
