# US5. A takeover of a second cost the service level half a minute

Status: fixed

Found by a trial of a shift as a new user (a model).

**Cause.** The rule estimated a restarted host's time, and joined windows that ended at different scrapes. So a clean drain was charged too.

**Fix.** See [the service level](../../decisions/service-level.md#hand-overs).

**Tests.** Two new cases in `service-level.test.yml`. Two old ones expected 30 s for a fault of 24 s, and now expect 24.
