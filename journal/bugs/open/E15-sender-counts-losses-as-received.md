# E15. Sender counts losses as received

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A program that links the library is too slow, and is told of losses. Its sender must not count those as received in time. --control: the same program is on a ring.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e15-sender-counts-losses-as-received.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
