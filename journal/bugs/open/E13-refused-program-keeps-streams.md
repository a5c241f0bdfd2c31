# E13. Refused program keeps streams

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A program's `events()` is refused, since another has one of the streams. It has no handle, so it must hold no stream. --control: it attaches, but does not call `events()`.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e13-refused-program-keeps-streams.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
