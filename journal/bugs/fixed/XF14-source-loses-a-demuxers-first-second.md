# XF14. Before a plain `tsdemux`, `hawsersrc` lost most of the first second

Status: fixed

Found by the outside test of troubles from the field (a model).

**How it showed.** On a clean path, 90 of the first 119 messages were lost.

**Cause.** Only the streaming thread set how long a message is kept. The first picture held that thread for the new, longer latency, and what was read ahead meanwhile ran out by the old one.

**Fix.** The latency event lengthens that time at once.

**Cost.** None. With no `queue`, these buffers leave with `hawser-late`: see [XL2](XL2-source-is-silently-late-before-a-mixer.md).

**Test.** `a_latency_that_rises_while_the_sink_holds_the_source_costs_no_buffers`, which failed before the fix. The script holds, with no loss.
