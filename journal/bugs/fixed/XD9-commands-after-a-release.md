# XD9. Commands arrive after a confirmed release

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** With a steady latency of 450 ms, a desk was moved, restarted or displaced, and then released at another host. Up to 41 commands reached the first crane after the answer.

**Cause, fix and cost.** It is [PL4](PL4-a-release-asks-only-the-present-crane.md), and its script holds since that fix.

**Tests.** `a_release_waits_for_a_former_crane_until_its_word_or_the_deadline` plays the move and the restart, and `the_release_of_a_desk_that_was_just_displaced_waits_for_the_crane` the third case at the crane's host. The judge's rule about a former crane covers it at any host.
