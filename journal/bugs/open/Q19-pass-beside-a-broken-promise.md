# Q19. Pass beside a broken promise

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** The fibre is cut, and the radio loses 4% in fades. With no `[expect]`, the page of `hawser sim` calls the promise of 99.9% broken. The run must not then say PASS and exit with zero. The control has an `[expect]`.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q19-pass-beside-a-broken-promise.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
