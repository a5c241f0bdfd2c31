# A1. Overloaded receiver pauses nothing

Status: fixed

**Found by** the outside test of the core (a model).

**How it showed.** Six connections sent 100,000 short messages a second to a thread with a third of a core. The best stream of each second missed 16 to 82%.

**Causes.**

1. The queue stood in the streams, where the line did not see it.
2. A stream with over two messages in a packet passed for one that had just resumed, so its rate was never measured.
3. With two streams left running, "most are deferred" could not hold.
4. All deferred connections had equal slices, so the first was as late as the last.

**Fix.** The wait of the oldest message that could be delivered counts for the line. A message counts as half a packet at least. All that run count as most. While deliveries are over 8 ms behind, the connections at the front get slices of 1 ms.

| on real processes | the best stream of each second missed |
| --- | --- |
| the first three | 0 to 34% |
| with input also shed by the wait of the deliveries (taken out) | 25 to 84%. Probably the holes made the streams wait, and hid the queue |
| with longer slices only for deliveries | 0 to 9% in two runs, and over 30% in a third |
| as it is | 0.0%, in 3 runs of 3 |

**Cost.** None was measured. In the last trace, before the final step, the line needed 2 s to pause enough, and then swung between one and four running streams.

**Tests.** `a_receiver_that_cannot_deliver_fast_enough_keeps_a_stream_whole` and `short_messages_that_share_their_packets_count_while_it_runs_and_while_it_is_paused`.
