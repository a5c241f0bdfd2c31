# Z12. Some incidents name a wrong cause

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fixed in part.** An incident now ends after its outage, although stray losses go on, so those no longer join two outages under one cause. A short silence amid heavy loss, and a full peer during a surge, are `unknown`.
On seed 0, on quiet cores, 372 of 376 accounts then had the right cause and 4 were unknown.
The first rule for heavy loss took the late return of killed relays for that, and left 26 of 370 unknown on seed 949592626. With that mended, 368 of 371 were right there, and none wrong.

**What is left.** On a starved host 19 of 378 were wrong before this change, 13 of them floods. That was not measured again, and a flood that also delays the packets is still called `paths_slow`.
An end that is cut off while its peer restarts says `peer_restarted` for the whole silence.

**Test.** `incidents::random`, which `scripts/test` runs alone, `stray_losses_do_not_join_two_outages_under_one_cause` and `a_full_peer_is_not_blamed_for_the_losses_of_a_surge`. None shows what is left.

[The README](../../../README.md#known-issues) lists it.
