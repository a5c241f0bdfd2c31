# CL3. Pauses in turn around a queue

Status: fixed in part. For the rest, the samples are those of a harmless day

Found by the outside test of clocks (a model).

**How it shows.** The radios are 45 ms slower forward for half a second. The receiver is paused unseen for 45 ms as that begins, and the sender as it ends. The messages between are 70 ms old, and are not named.

**The first proof was too wide.** In the script both routes grow at one instant, so the slower path still has 15 ms of quick packets on their way when the pause begins. A heartbeat among them seems quicker than ever, and no queue does that.

**Fix.** If the echoes fall just at such a heartbeat, nothing is forgiven for 0.8 s (`clock/quick.rs`). The script then held in 12 of 20 runs on a busy machine. The outside test saw none of 10 hold.

**Cost.** None was seen: 1,000 fresh days with no hidden pause, from seed 9,000,000, name 27,601 messages needlessly before and after.

**Proof for the rest.** Heartbeats are 20 to 60 ms apart, so often none is in those 15 ms, and with one path none can be. Then the heartbeats show no change, since each pause cancels a change of the route. The echoes are 45 ms short for half a second.
A queue of 45 ms on the way back gives the same samples, and there every message is on time. So a receiver names both or neither, and to name both breaks the 99.9% on days with no pause. It is the second row of [N18](../open/N18-four-hidden-pauses-in-turn.md).
The failing runs were not traced one by one. Data packets give the clock no samples, and to time them too was not tried.

**These messages also count as checked.** That number comes from the same samples. To keep it short of them, it must stop for the rest of the epoch at each short queue on the way back that exceeds a message's time left, or those messages must be named.

**Tests.** `one_quick_heartbeat_of_a_slower_path_tells_pauses_in_turn_from_a_queue_on_the_way_back` fails without the fix. [The script](../../../tests/open-bugs/clocks/cl3-pauses-in-turn-around-a-queue.py) is expected to fail. [The manual](../../../docs/limits.md#wrong-answers) lists it.
