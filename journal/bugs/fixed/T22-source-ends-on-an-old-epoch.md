# T22. `end-with-sender` ends on an old epoch

Status: fixed

**Who found it.** A black-box test, on real processes.

**How it showed.** Another element kept the file open while the sender restarted. A `hawsersrc end-with-sender=true` that started later ended at once, and showed none of 100 buffers.

**Cause.** The shared endpoint keeps a stream's unread events, and the source took any clean end among them for the present.

**Fix.** The source notes the epoch at its start, and ignores the ends before that one's. If there is no epoch, it reads what waits at once, and ignores the ends in that.

**Test.** `a_source_ends_only_with_a_sender_that_stops_after_its_start`, which failed before the fix.

**Cost.** A source that starts after its sender has stopped waits for the next one. It reports that sender's last buffers as lost, even if they were still in time.
