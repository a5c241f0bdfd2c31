# Z23. A quicker route for control packets defeats min_delay

Status: a limit

**Found by** a review of the manual, the tests and the journal (a model).

**Proof.** Let a path take 55 ms forward and 14 ms back, as claimed. Now somebody carries the reports in 8 ms, and holds every forward packet for 6 ms more, from the session's start.
All stamps are then those of the honest path, with an offset that is 6 ms higher. So a receiver that uses the claim on one uses it on both. That is [N16](N16-false-claims.md), and the harm is at most the claim.

**Tests.** `a_false_claim_that_no_round_trip_exposes_makes_messages_late_by_no_more_than_its_error` plays those delays. `a_false_min_delay_that_one_quick_report_exposes_is_dropped` has a quick report with no slower way forward.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
