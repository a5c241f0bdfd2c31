# TC1. While a crane's hosts run different builds, its service level is 0%

Status: fixed

**Found by** the outside test of the upgrade (a model).

**How it showed.** With a new controller and a standby of c538f867, a real Prometheus gave 0, while no command was missed.

**Cause.** The rules take the worst `id` of a name, and an old host has none.

**Fix.** Series with no `id` are added to those of their name. It costs two more sums.

**Test.** The case `mixed` of `service-level.test.yml` gave 0 before.
