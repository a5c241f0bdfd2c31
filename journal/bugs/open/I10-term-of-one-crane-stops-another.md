# I10. Term of one crane stops another

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A console that is pointed at another crane by a reload throws that crane's controller out, if both cranes have the same id. Two cranes on direct paths both have `id = 1`. North drives crane 2. South takes and releases crane 1, and its file is then changed so that it stands by for crane 2. With --control south is restarted, and not reloaded.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i10-term-of-one-crane-stops-another.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
