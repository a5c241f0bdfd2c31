# VH3. Through the API with no dates, a queued release undoes a later take

Status: fixed

Found by an outside test of recent fixes, on real processes.

**How it shows.** At a host that is paused for 1.3 s, a release beats a take that was given 0.7 s later. The take reports its failure.

**Cause.** `release_these` counts a queued release as the later.

**Fix.** A command with no date carries its place in its listener's queue to the console's `Order`. A take follows the releases ahead of it there, whichever thread is first.
The place says nothing of any other command. So such a take still loses to a release with a date, at the other listener or at another console. To date it by its accept would have lost those.

**Cost.** The earlier release may now fail with `too_old` or `unconfirmed`, as one with a date does.

**Tests.** `of_a_take_and_a_release_that_have_waited_at_one_listener_the_later_counts`, which fails with the program from before the fix, and `a_take_that_has_waited_beats_only_the_releases_ahead_of_it_in_its_own_queue`.

**What stays.** Nothing orders the Unix socket's queue against that of TLS, so between them the release counts as the later. A take that has waited behind another take of its crane may fail too. Both say so.
