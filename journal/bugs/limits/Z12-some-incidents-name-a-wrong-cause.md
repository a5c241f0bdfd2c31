# Z12. Some incidents name a wrong cause

Status: a limit

**Found by** a review of the manual, the tests and the journal (a model).

**Fixed in part.** An incident now ends after its outage, although stray losses go on, so those no longer join two outages under one cause. A short silence amid heavy loss, and a full peer during a surge, are `unknown`.
On seed 0, on quiet cores, 372 of 376 accounts then had the right cause and 4 were unknown.
The first rule for heavy loss took the late return of killed relays for that, and left 26 of 370 unknown on seed 949592626. With that mended, 368 of 371 were right there, and none wrong.

Late packets are `unknown` too, and not `paths_slow`, if a direction had over twice its usual messages through the gap. So is a restart of the peer in a silence in which no relay of any path answered for a second.

A restart is also `unknown` if the peer was still heard after an outage of a second. Before, a restart in the midst of slow paths, heavy loss or a cut of one direction got the blame for all of it.

**What is left.** On a starved host 19 of 378 were wrong before these changes, 13 of them floods. With eight sites on each core, 196 of 1,502 differed from the fault that was played, before the last change. That run showed the mistake about restarts.
It cannot judge the rest, since its relays and links were starved too: most said `paths_slow`, `peer_overloaded` or `stalled`, which may well have been true. With two sites on each core, none of 377 was wrong.
A cut of a direct path, of the hop beyond the relay, or of under about 1.4 s is still called `peer_restarted` if the peer restarts meanwhile. This end sees the same as for a peer that was dead, and even the peer's start time would not show when its predecessor died.
To call all of these `unknown` would take the cause from every crash too, which is 4% of that test's accounts.

**Test.** `incidents::random`, which `scripts/test` runs alone, `stray_losses_do_not_join_two_outages_under_one_cause` and `a_full_peer_is_not_blamed_for_the_losses_of_a_surge`. `paths_that_a_flood_has_filled_are_not_called_slow` failed before its fix, and `a_restart_is_not_blamed_for_a_silence_in_which_no_relay_answered` was run only with it. `a_restart_is_not_blamed_for_an_outage_through_which_the_peer_was_heard` failed before its fix. `a_cut_that_hides_a_restart_is_not_blamed_on_it` is an expected failure.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
