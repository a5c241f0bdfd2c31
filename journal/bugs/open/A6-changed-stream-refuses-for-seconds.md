# A6. Changed stream refuses for seconds

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** A reload changes the priority of a send stream whose receiver has a steady latency of 5 s. The path is clean. The stream must take messages again after about a round trip; 500 ms is allowed. The control has ordered delivery.

**Cause.** The new Open waits for the old epoch's Stop (`number_new_streams`). The receiver sends that only when its last message is delivered or given up, and checked.

**Fix.** None was built, for want of time. These were weighed by reading:

- A limit on the wait only moves the loss: an Open ends the old epoch, whose held messages are then lost.
- An early Stop would confirm messages that are not delivered yet, or leave them unconfirmed.
- The receiver must take in the next epoch while it finishes the last. That epoch has to decode and hold without any event, be reported if the session ends first, and wait for the clock's check of the old one. The sender's adapters would see two epochs of one name at once.

**Test.** [Its script](../../../tests/open-bugs/core/a6-changed-stream-refuses-for-seconds.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
