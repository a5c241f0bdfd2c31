# E22. Closed peers loop never ends

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A thread loops over `peer.events()` at an attached endpoint, and another closes the peer. The loop must end. --control: the same program links the library.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e22-closed-peers-loop-never-ends.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
