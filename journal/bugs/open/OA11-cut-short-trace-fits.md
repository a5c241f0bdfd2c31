# OA11. Cut short trace fits

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** A survey has a blackout of 2 s. Its copy to the machine that judges breaks off in one trace, at the end of a line. `judge` must not say FITS. In the control the copy is whole.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/watching/oa11-cut-short-trace-fits.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
