# L5. In a storm of faults, a sender learns of no new epoch for a second

Status: open

Found by CI, once, in `every-fault-long` with the proxies up to 79 ms late.

**How it showed.** A restarted crane began four epochs at 72.13 s. Their sender lived on, but had logged none of them when that crane's log ended at 73.19 s. The crane logged `link_down` at 73.11 s.

**Cause.** Not known. The sender's log has gaps that look like the storm's pauses. A first trace blamed a killed sender, and a second reader (a model) showed that this was another process.

**Test.** At c538f867 the judge counted no unknown epoch in CI, in a case with restarts. For a short time it counted all, which showed this. It now counts each that has a message or a loss. An empty one shows only a slow recovery, so it is a timed rule.
