# E14. Close hangs on a paused service

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** Closing a stream "takes at most its deadline and half a second". Here the service is paused. --control: it runs.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e14-close-hangs-on-a-paused-service.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
