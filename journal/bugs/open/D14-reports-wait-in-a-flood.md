# D14. In a flood of events, an unframed receiver's reports wait

Status: open

**How it shows.** The unframed receivers of one process together have over 10,000 events, and go on at over 1,000 a second. An overload does that, and so can a
failover of over 250 cranes. Their `lost`, `late` and `link_down` lines then wait up to a minute, where 100 ms are promised. They leave within a second of the flood's end.
SIGKILL loses those that wait, so a late message may never be named. Frames and metrics do not wait.

**Cause.** [The budget of lines](../../decisions/log-budget.md). Each line is about one stream, so a line in 100 ms for each of 1,000 streams is itself a flood.
A line that reports many streams would keep both aims, but every reader of the log would have to change.

**Test.** `log::stream::tests::no_report_waits_in_a_flood` in `hawser-daemon`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
