# F7. The test of an idle connection failed when the machine stalled

Status: fixed

**How it showed.** With the relays stopped three times for 0.4 s, `an_idle_connection_costs_at_most_40_datagrams_a_second_and_wakes_up` counted 154 datagrams a second, and failed.

**Cause.** The test was wrong. A keep-alive that is late rightly wakes the connection, and the test asserted a rate on real processes.

**Fix.** The limit of 40 is asserted in virtual time, by `an_idle_connection_costs_each_end_at_most_40_datagrams_a_second`. That test now also has the real test's
layout, with one relay on each path, where the ends have 26.2 and 27.1. On real processes, `a_connection_falls_idle_keeps_every_hop_alive_and_wakes_up`
asserts that both ends become idle, that each of the six hops is kept alive, and that messages then come through.

**Cost.** No test would now notice if a worker thread sent datagrams that the protocol had not asked for.

## The attack

**Second reading: it was weaker,** since nothing bounded the datagrams of real processes. The test has its old name and its limit of 40 again. It counts spans of five keep-alives in which both ends
were idle at every look, with looks so close that no wake-up fits between them. Of five such spans it leaves out the highest, so it still judges five seconds. Here it counted 25.7 a second.
On a machine that stalls too often for five spans in twenty, it says `SKIPPED` for the count and does the rest. So a runtime that woke the connection often with no cause would give that line, and no failure.

**A third review** found the test weaker still: false wake-ups could not fail it. Three wake-ups now do, if the kernel shows that no thread of the test or its services has waited for a processor. On a busy machine it cannot show that, and only the rate is judged, or skipped.
By reading, it could also fail by chance, if old statuses hid a wake-up in two spans. So a span with both a burst of datagrams and a stall is left out too. Six runs passed. With its relays stopped again and again, which is no wait for a processor, it failed at a real-time priority, and was skipped on the busy machine without that.

**A fourth review** read that change. Leaving out spans with a burst made it weaker: on a busy machine, an end that said it was idle and always sent over 120 datagrams a second was skipped, where it had failed. A span with a burst at every look
is counted again, since no old status explains that. That rule was not seen to fail. On a busy machine, bursts at only some looks are still not judged.

One more review covered c4f8d0c7. It is stricter than the version before it. On a busy machine the test still cannot judge a rare false wake-up; the test in virtual time does.
