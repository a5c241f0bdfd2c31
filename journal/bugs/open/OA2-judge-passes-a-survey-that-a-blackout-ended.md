# OA2. Judge passes a survey that a blackout ended

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** Every link fails for 65 s in a survey of 100 s. `judge` must not say FITS of it. In the control they fail for only 10 s.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/watching/oa2-judge-passes-a-survey-that-a-blackout-ended.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
