# I8. Desks use up a spares capacity

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A spare's desks count as cranes against its `capacity`, so it takes nothing over. South has `capacity = 2`, no crane and two desks. North has two cranes, and dies. With --control the desks are not running.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i8-desks-use-up-a-spares-capacity.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
