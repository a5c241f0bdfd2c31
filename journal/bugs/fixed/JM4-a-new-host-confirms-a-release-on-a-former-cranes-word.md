# JM4. A host that has just started confirms a release on the word of the desk's former crane

Status: fixed

Found by [the model's strict judge](../../decisions/one-order-judges-control.md), in one of 300,000 random stories. It was not played on real processes.

**How it showed.** A desk went from one crane to another of the same host. The host died before it had freed the first. Its next process heard only that crane, and confirmed a release with `"connected": false`. The desk still had the second crane.

**Cause.** With no claim of the desk's, the host took the crane that named it as its driver for its last.

**Fix.** With no claim, a release is confirmed only if each crane has a session, or has said that it obeys another host or none. To wait only in the host's first seconds would have left the false answer to a longer cut.

**Cost.** While one of a host's cranes is silent, the release of a desk that it has not heard since its start is `not_connected`. It still frees that desk's crane, and is kept.

**Tests.** `a_host_that_has_just_started_confirms_no_release_on_the_word_of_the_desks_former_crane`, which was an expected failure, and `a_crane_that_obeys_another_host_holds_up_no_release_of_a_dead_desk`.
