# Z36. A relay's death after a cut costs too much

Status: fixed in part

**Found by** a review of the manual, the tests and the journal (a model).

**Cause.** The initiator left a relay only after 130 ms of silence, since it could not tell a death from a fade.

**Fix.** [A heartbeat on the wired hop](../../decisions/relay-heartbeat.md). Video to a crane now loses 2.0 ms in the mean.

**What is left.** The aim is 5 ms. Video from a crane loses 8.6 ms in the mean of 40 seeds, since the microwave is alone for about 55 ms. That entry names the next step.

**Tests.** `found/Z36-relay-dies-after-a-cut.toml` passes. `video_from_a_crane_leaves_a_relay_that_dies_or_stalls_at_once` expects the aim to fail.

[The manual](../../../docs/limits.md#known-issues) lists it.
