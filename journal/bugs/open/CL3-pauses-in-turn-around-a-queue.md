# CL3. Pauses in turn around a queue

Status: open, with a proof that no `late` report can mend it

Found by the outside test of clocks (a model).

**How it shows.** The radios are 45 ms slower forward for half a second. The receiver is paused unseen for 45 ms as that begins, and the sender as it ends. The messages between are 70 ms old, and are not named.

**Proof.** The heartbeats show no change, since each pause cancels a change of the route. The echoes are 45 ms short for half a second. A queue of 45 ms on the way back gives the same samples, and there every message is on time.
So a receiver names both or neither, and to name both breaks the 99.9% on days with no pause. It is the second row of [N18](../open/N18-four-hidden-pauses-in-turn.md).

**Test.** [Its script](../../../tests/open-bugs/clocks/cl3-pauses-in-turn-around-a-queue.py) is expected to fail. [The manual](../../../docs/limits.md#wrong-answers) lists it.
