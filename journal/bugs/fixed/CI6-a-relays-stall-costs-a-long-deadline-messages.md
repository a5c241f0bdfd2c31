# CI6. A relay's short stall loses messages whose deadline is seconds away

Status: fixed

Found by a run with stops: `tunnel::desks::modbus_and_a_camera…` failed in 8 of 30.

**How it showed.** Four stops of a relay, of 300 ms each, lost 243 of 5,250 messages with a deadline of 5 s. The test's Modbus client over UDP never repeats a request, so it waited for ever.

**Cause.** The relay wakes to a full socket, and drops what would wait over 10 ms at the path's rate. The sender did not repair so large a gap.

**Fix and cost.** Those of [XS6](XS6-a-blackout-stops-a-long-deadline.md). The script loses nothing.

**Not traced.** In one run before the fix, a TCP connection was refused after a confirmed assignment, and no log was kept.
From reading, a desk resets a call whose SYN its kernel has repeated before the desk has read the first one (`age_of_call`). That would need a stall of a second.

**Test.** `what_the_only_relay_drops_after_a_stall_is_sent_again` missed 31% before. The tunnel's test is unchanged, and passed 30 of 30 runs with stops.
In an earlier series of 30, two runs ended together with no output, at about the time when the shell that had started them exited. That was not traced.
