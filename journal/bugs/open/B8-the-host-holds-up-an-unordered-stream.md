# B8. The host holds up an unordered stream

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** An unordered stream loses 2% on the way to the host, and goes on to a desk 5 ms away on a clean path. A lost message must hold up no other, and the clean path must lose next to none. In the control nothing is lost.

**Cause.** The switchboard knows its streams, but not the state of their connections. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/desks/b8-the-host-holds-up-an-unordered-stream.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
