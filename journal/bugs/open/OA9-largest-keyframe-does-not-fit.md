# OA9. Largest keyframe does not fit

Status: open

**Found by** the outside test of the operator's tools (a model).

**The case that fails.** Both radios are 14 ms slower in the last 15 s of a survey of 90 s. `judge` names "the largest keyframe that fits". Judged with that keyframe, the same recording must fit. In the control they are slower from the start.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/watching/oa9-largest-keyframe-does-not-fit.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
