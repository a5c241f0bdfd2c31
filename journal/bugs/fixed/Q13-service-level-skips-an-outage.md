# Q13. Service level skips an outage

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** An outage of 11 s left the level at exactly 100%.

**Cause.** `rate(…[4m])` every four minutes skips one scrape interval of each.

**Fix.** Each evaluation takes the increase from the scrape at which the last one ended.

**Test.** The second case of `service-level.test.yml`.
