# E12. Service restart voids the ring

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** 100 messages with 10 s left wait in a crane's ring, and its service restarts. The program "reads what is in the ring". The crane has one console and no list. --control: the reader is at the initiator.

**Cause.** A change of control is a single event, from which each reader draws its own conclusion. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e12-service-restart-voids-the-ring.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
