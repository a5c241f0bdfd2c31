# E23. Restarted stream falls silent

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A Rust program reads `peer.events()` on a ring, and restarts a receive stream. Its messages must go on. It builds that program with cargo, which takes a minute. --control: the same program links the library.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e23-restarted-stream-falls-silent.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
