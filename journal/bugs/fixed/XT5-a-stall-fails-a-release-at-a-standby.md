# XT5. A stall makes a standby refuse a release as `not_connected`

Status: fixed

Found by `any_host_releases_a_desk_and_only_the_cranes_word_confirms_that`, which failed 7 of 26 runs when its processes were stopped for up to 300 ms.

**Cause.** A stall of the desk or of the host takes their link down for a moment. A host with no crane to ask then ended the release at once, even one that the desk had obeyed.

**Fix.** A release waits for a desk that has been silent for under a second.

**Cost.** Just after a desk's death, `not_connected` comes up to a second later. The release itself acts as soon as before.

**Tests.** That one is unchanged. `a_desk_that_may_only_have_stalled_fails_no_release_as_unheard` has the rule in virtual time.
