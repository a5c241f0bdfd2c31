# Q10. Surveys roles make a dead crane available

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** With cranes as initiators, a dead crane had no series, and `centre` was at 100%.

**Cause.** The rules took the initiator for the centre, and added up all that had one name.

**Fix.** They take both roles, add up only the centres of one connection, by its new label `id`, and give a name the worst of its connections.

**Cost.** Whoever scrapes the cranes too gets a row for the name that they give their centre.

**Test.** The second case of `service-level.test.yml`.
