# UA5. `late` names messages that were already said to be checked

Status: fixed

**Found by** the outside test of desks (a model).

**How it showed.** The way back was cut for 2.5 s, and the desk was released. Its recorder had been told that all was checked up to 507, and then got `late` from 379 on.

**Cause.** `Checks` and `Deliveries` each kept the messages in runs, with different ends. `Deliveries` also joined old runs across the point at which the check had stalled, and a correction names a run as a whole.

**Fix.** `Checks` cuts the runs of `Deliveries` wherever it begins one of its own. They are joined there only after the check has passed.
To clip the reports by number was rejected: a run does not know which of its numbers were lost, so the counters would have been wrong.

**Test.** `a_late_report_begins_where_the_check_has_stalled`.

**Cost.** While the check stalls, a stream keeps up to 256 more runs.
