# Z2. A receiver that crashes never names its unchecked deliveries

Status: fixed

**Found by** a review of the manual, the tests and the journal (a model).

**How it showed, cause, fix and test.** Those of [CL5](CL5-receiver-killed-before-its-check.md). A program on a ring gets no `Late` for a service that has died, but its `checked` stays short of those messages.
