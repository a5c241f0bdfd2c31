# J8. Second upgrade undoes a take

Status: open

**Found by** the outside test of operations (a model).

**The case that fails.** An upgrade must leave each crane as it is, also if a downgrade went before it. Crane 1 lists its consoles, and north-1 has it. Crane 2 has no list, and is released. After a downgrade, crane 1 waits, and north-1 takes crane 2. Then all are upgraded again. With --control the whole history runs on 0.2.0, so there is only one upgrade.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/j8-second-upgrade-undoes-a-take.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
