# E9. Many streams return slowly

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** One program reads all 8 streams of each of 250 cranes. The centre's service restarts, and must deliver again within 2 s. --control: each crane has only the one stream that carries the traffic.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e9-many-streams-return-slowly.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
