# Z36. A relay's death after a cut costs too much

Status: fixed

**Found by** a review of the manual, the tests and the journal (a model).

**Cause.** The initiator left a relay only after 130 ms of silence, since it could not tell a death from a fade.

**Fix.** [A heartbeat on the wired hop](../../decisions/relay-heartbeat.md). That entry has the figures, and what is left.

**Tests.** `found/Z36-relay-dies-after-a-cut.toml`, and `adversity/failover.rs`.
