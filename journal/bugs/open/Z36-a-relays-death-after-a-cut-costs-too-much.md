# Z36. A relay's death after a cut costs too much

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** There was no time to try one.

**Test.** `crates/hawser-sim/tests/open/Z36-relay-dies-after-a-cut.toml` is expected to fail, for the second after the death. Over the 5 s around the death, the worst of its 12 streams misses 0.3 to 1.4%, and all together 0.04 to 0.23%.

[The README](../../../README.md#known-issues) lists it.
