# JM4. A host that has just started confirms a release on the word of the desk's former crane

Status: open

Found by [the model's strict judge](../../decisions/one-order-judges-control.md), in one of 300,000 random stories. It was not played on real processes.

**How it shows.** A desk goes from one crane to another of the same host. The host dies before it has freed the first. Its next process hears only that crane, and confirms a release with `"connected": false`.
The desk still has the second crane. The release ends that when the host hears the desk or the crane, unless it restarts again first. A direct driver goes on until then.

**Cause.** With no claim of the desk's, the host takes the crane that names it as its driver for its last.

**What was weighed.** Nothing was built. The host could demand the word of all its cranes. But then one crane that is switched off, or one that it stands by for, would leave a dead desk's release unconfirmed for good.

**What would fix it.** The rules must learn which cranes may be the host's own, and wait for those in its first seconds.

**Test.** `a_host_that_has_just_started_confirms_no_release_on_the_word_of_the_desks_former_crane` is expected to fail.
