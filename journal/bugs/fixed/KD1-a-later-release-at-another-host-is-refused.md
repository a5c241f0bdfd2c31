# KD1. A later release at another host is refused, and the desk drives

Status: fixed

Found by the outside test of compare-and-set (a model), on real processes. No release has it.

**How it showed.** A desk was 40 ms from a host. A release there came up to 70 ms after an assignment at another host, or just after its answer. It was `too_old`, and the desk drove.

**Cause.** A host knows another's command only to within the notes' delays. It took the latest possible time, for a stop as for an assignment.

**Fix.** The desk also tells the earliest possible date of its last assignment. A release whose caller still waits is refused only if it is surely older than that.

**Cost.** Such a release takes two more round trips. It can undo another host's assignment that is later by less than the desk's delays to both hosts together.

**Test.** `a_release_at_another_host_wins_against_an_earlier_assignment_however_far_the_desk_is`.
