# Z29. A message takes more processor time than planned

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None can be expected to fail, since processor time depends on the machine and its load. `hawser lab scenarios/scale/250-cranes-trunked.toml` [measures it](../../../docs/performance.md#cranes-for-each-core), on 32 idle cores.

[The README](../../../README.md#known-issues) lists it.
