# XD18. Two assignments at a paused host swap places

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** Two assignments with no date waited at a paused host, 0.6 s apart. In 6 of 14 tries the older one's desk drove.

**Cause.** A request with no date says nothing of what its caller had seen. One that was held up looks like a new one.

**What failed.** Such commands were first ordered by their place in the listener's queue. That left each that is held up before it connects, and needed rules for two listeners and for stalls.

**Fix.** A take or an assignment needs `listed_at`. With none, or with one from the future, the answer is 428 and names the remedy. A release needs none, since one must always be able to stop a crane.

**Cost.** A client that sent no date must change, and makes one more request. The `hawser` commands had dates already.

**Tests.** `a_take_with_no_date_of_its_host_is_refused_with_the_remedy` and `an_assignment_with_no_date_of_its_host_changes_nothing_and_a_release_needs_none`.
