# F8. The test of a tunnel's drops waits for drops that never come

Status: fixed

**How it showed.** CI found it. `the_drops_that_slow_tcp_down_raise_an_alarm_only_in_a_class_of_high_priority` timed out once there, and in 2 of 64 more runs on a busy machine.

**Cause.** The test needs one TCP flow to overfill a queue. In the failure that was traced, the stream had shed none of 8,248 messages. In other runs `ss` showed why that can be:
TCP takes the paths' reordering for loss, and stays at a window that fits the queue. The program had lost nothing.

**Fix.** The test has four flows. Its limits and its assertions are unchanged. It then passed 240 runs of 240, 48 at a time.

**Second reading:** the old test was probably wrong, though only one failure was traced. The assertions are as strict. More drops make the bulk class's silence harder, and the urgent class's alarm easier; neither form pins that threshold.
It also notes that the tunnel's reordering can hold a single TCP flow below the paths' rate, which four flows do not show.
