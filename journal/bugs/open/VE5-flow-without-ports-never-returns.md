# VE5. A tunnel flow without ports never returns after a change of control (regression; 68fac977 hides it)

Status: open

Found by the outside test of the fixes of desks and rings (a model). The cause is from reading, and the fix is only proposed.

`connectors`: `ve5-flow-without-ports-never-returns.py`

- **Promise:** P45, "any IP packet"; the swarm's `recovers`.
- **Shows:** after a release and a take, 0 of 50 packets of protocol 253 arrive, each from a new socket. 2 of 2. The control and c538f867 carry 50 of 50. GRE and IP-in-IP were not played.
- **Cause:** 90e1d548 ends every answered flow until it has been silent for 150 s (from tunnel.md; I did not trace the function). Its remedy, "another port", does not exist here, and `keep_tcp` turns the whole guard off.
- **Fix:** a design choice against P82: a `keep_` list for protocols, or a bound on the refusal for flows without ports. Until then, list it and keep the old workload as an expected failure.

**Test.** [Its script](../../../tests/open-bugs/connectors/ve5-flow-without-ports-never-returns.py) is expected to fail.
