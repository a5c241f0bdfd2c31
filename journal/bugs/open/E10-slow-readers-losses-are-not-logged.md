# E10. Slow readers losses are not logged

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A program on a ring needs 2 ms for each of 1,000 messages a second. The service must log what runs out in the ring. --control: it reads nothing until the end.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e10-slow-readers-losses-are-not-logged.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
