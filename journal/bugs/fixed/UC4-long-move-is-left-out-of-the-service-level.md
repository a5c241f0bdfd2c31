# UC4. The service level counted only the first minutes in which no host lists a crane

Status: fixed

**Found by** the outside test of the operator's tools (a model).

**How it showed.** A move reached a crane's old host, but not its new one. After four minutes the crane had no level, and the averages skipped that time.

**Cause.** Only a host that did not answer kept a crane's series at zero.

**Fix.** A crane that has had a level gets zero for as long as it is in `targets.json`, whether it answers or not. A retired crane is not there.

**Not covered.** A Prometheus without the cranes' targets cannot tell such a crane from a retired one.

**Test.** The case "After 100 minutes" of `service-level.test.yml`. It gave 100% for a true 25% before.
