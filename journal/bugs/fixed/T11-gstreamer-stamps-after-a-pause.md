# T11. After a pause, `hawsersrc` had buffers shown seconds late

Status: fixed

**How it showed.** A black-box test found it, on real processes. `hawsersrc ! queue ! fakesink sync=true` was paused for 3.2 s, and the stream was silent for the first 2.5 s of that.
Then 122 of 200 fresh buffers were shown over 120 ms old, the oldest at 2,580 ms, with no `hawser-late`.

**Cause.** `create` stamped the buffer, and it can return during a pause. The running time then still counts the time paused. [R5](R5-gstreamer-pause.md) dropped that buffer, but
timestamps never go back, so all later buffers got its stamp.

**Fix.** A buffer is stamped where it is checked: at the pad, as it leaves. The pipeline is playing by then. A buffer that is dropped stamps nothing.

**Test,** which failed before: `a_first_message_late_in_a_pause_delays_no_buffer`. The buffer was shown after 6.0 s, with a deadline of 1 s.

**The first case.** `gst_pause_pts.py`, with and without a queue: 200 of 200 are shown, the oldest at 80 and 87 ms.

**Cost.** None. The running time stands still in a pause and timestamps do not go back. So, by reading, a message that was sent in the last deadline of a pause can be shown up to one deadline later than its age asks.

## The attack

A black-box test attacked it together with [T10](T10-gstreamer-sink-holds-the-source.md), on real processes. The first script held, and nothing was found against this fix.
