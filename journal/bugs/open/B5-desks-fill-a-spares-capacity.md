# B5. Desks fill a spares capacity

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** A spare has a capacity of 2, controls no crane, and is a host of three desks. A drain must give it the two cranes. In the control the desks are connected only to the other centre.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/desks/b5-desks-fill-a-spares-capacity.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
