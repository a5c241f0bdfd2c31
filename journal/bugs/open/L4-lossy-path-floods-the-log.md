# L4. Lossy path floods the log

Status: open

**Found by** the outside test of stress (a model).

**The case that fails.** Z18. For 10 s the only path of 32 unframed streams loses 60%. No host is overloaded. The receiver's log must stay under 3 MB, which is four times what framed streams write. The control's are framed.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/stress/l4-lossy-path-floods-the-log.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
