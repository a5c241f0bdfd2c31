# Q13. Service level skips an outage

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** With the manual's Prometheus, all paths are cut for 11 s between the last scrape that one evaluation of the service level sees and the first that the next sees. The crane must not then be 100% available. In the control the cut is a minute later. It takes up to 13 minutes.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q13-service-level-skips-an-outage.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
