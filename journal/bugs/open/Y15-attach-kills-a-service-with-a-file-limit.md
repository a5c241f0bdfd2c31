# Y15. Attach kills a service with a file limit

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** The service may write files of up to 10 MB, as with `LimitFSIZE` or `ulimit -f`. A program attaches to a ring with a deadline of 1 s. That may be refused, but the service must live. In the control there is no limit.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y15-attach-kills-a-service-with-a-file-limit.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
