# CL4. Late while no report gets back

Status: open, with a proof that no `late` report can mend it

**Found by** the outside test of clocks (a model).

**How it showed.** Every way back was cut. Then the receiver alone was paused unseen for 45 ms, and the routes grew as much. About 2,400 messages came at 70 ms of 60, and none was named.

**Cause.** The check spoke only when it found a fault, so an unchecked delivery looked like a checked one.

**Fix.** Each adapter tells [how far is checked](../../decisions/checked-marks.md), and that number stands still while no report gets back. By default the log says `unchecked` after 2 s.

**Proof that `late` cannot come sooner.** With no report answered, the receiver reads the same stamps at the same times as on a day with no pause and no longer route. To name one is to name every message of `promises/no-feedback`.
So a program that reads only `late` reports, as the script does, still learns nothing until the way back returns. [The manual](../../../docs/limits.md#wrong-answers) says so.

**Test.** `program/clocks/marks.rs` cuts the way back behind a bare and a framed gateway, a ring and the linked library. C, Python and GStreamer each have a test that the number advances.
With `checked = true`, and a judge that reads kind 10, the mark stayed short of all 2,400 late messages of the script, in 2 of 2 runs.
