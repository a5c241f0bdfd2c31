# CL4. Late while no report gets back

Status: fixed in part. For the rest, the samples are those of a harmless day

**Found by** the outside test of clocks (a model).

**How it showed.** Every way back was cut. Then the receiver alone was paused unseen for 45 ms, and the routes grew as much. About 2,400 messages came at 70 ms of 60, and none was named.

**Cause.** The check spoke only when it found a fault, so an unchecked delivery looked like a checked one.

**Fix.** Each adapter tells [how far is checked](../../decisions/checked-marks.md), and that number stands still while no report gets back. By default the log says `unchecked` after 2 s.

**The second fix.** The first proof overlooked the heartbeats that are on their way over a slower path as the routes grow. They seem quicker than ever, and the next ones do not.
If no report is answered for 0.8 s after that, all that is unchecked is named, and again every 0.8 s until one is (`clock/quick.rs`). The script then held in 14 of 20 runs. That is about the chance that a heartbeat, one in 20 ms, is within its 15 ms.

**Cost.** A path that is really quicker than ever for one moment, while no report gets back, has all messages named until the way back returns.

**Proof for the rest.** With no such heartbeat and no report answered, the receiver reads the same stamps at the same times as on a day with no pause and no longer route. To name one is to name every message of `promises/no-feedback`.
So a program that reads only `late` reports, as the script does, still learns nothing until the way back returns. [The manual](../../../docs/limits.md#wrong-answers) says so.

**Tests.** `after_one_quick_heartbeat_late_messages_are_named_although_no_report_gets_back` failed before the second fix. `program/clocks/marks.rs` cuts the way back behind a bare and a framed gateway, a ring and the linked library. C, Python and GStreamer each have a test that the number advances.
With `checked = true`, and a judge that reads kind 10, the mark stayed short of all 2,400 late messages of the script, in 2 of 2 runs.
