# A5. Unordered losses wait in overload

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** An overloaded receiver has six unordered streams with a deadline of 240 ms. Each loss must be reported within 100 ms of its deadline. The control has the same overload, with ordered streams. Set RATE higher on a core that is not overloaded by 100,000 messages a second.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/core/a5-unordered-losses-wait-in-overload.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
