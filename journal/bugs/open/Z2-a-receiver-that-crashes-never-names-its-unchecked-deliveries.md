# Z2. A receiver that crashes never names its unchecked deliveries

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** The script of CL5 shows one case of it.

[The README](../../../README.md#known-issues) lists it.
