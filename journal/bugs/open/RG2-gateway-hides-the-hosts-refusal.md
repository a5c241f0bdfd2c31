# RG2. Gateway hides the hosts refusal

Status: open

**Found by** the outside test of regressions (a model).

**The case that fails.** The centre's own firewall drops the long datagrams that its gateway sends to the application, and no line names that cause. With --control there is no such rule.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/regressions/rg2-gateway-hides-the-hosts-refusal.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
