# E6. Recording ends with its own service

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** `hawsersrc end-with-sender=true` records from a ring. Its own service restarts, and the sender never stops. --control: the service is killed and not stopped.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e6-recording-ends-with-its-own-service.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
