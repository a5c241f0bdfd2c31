# Z30. Relays place nothing by load

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** `equal_streams_load_equal_relays_evenly` is expected to fail. It allows the fullest of four relays one stream more than its share. No test shows the first second of a group, which was measured only [in real time](../../decisions/placement.md).

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Neighbouring cranes start together, and need more than one thread | Their group misses much of its first second, until some have moved. A thread that gets under half of a core moves none | Give busy cranes ids in different groups of 32 |
