# Z32. An overload with no drops fires no alert

Status: fixed

Found by a review of the manual, the tests and the journal (a model).

**How it showed.** Only by reading. A starved thread with no stream to pause raises the alarm, and need not drop a datagram.

**Cause.** `HawserOverloaded` followed only drops and pauses, and no metric had the alarm.

**Fix.** Each thread counts the time for which its alarm stands. That is `hawser_overloaded_seconds_total`, and the alert follows it too. A count of alarms would not do, since a lasting overload raises only one.

**Cost.** One more series for each endpoint.

**Tests.** The instance `starved` in `monitoring/alerts.test.yml` failed with the old rule. `the_alarms_time_counts_once_for_a_thread_and_only_while_it_stands` is for the counter.
