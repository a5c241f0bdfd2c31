# VK1. A release with no term undoes a later take whose answer was lost

Status: fixed

**Found by** the outside test of the last fixes of control and tunnels (a model).

**How it shows.** A console that is cut off restarts, releases and takes. The crane obeys, the answer is lost, and the release then stops it. c538f867 has it too.

**Cause.** `term_before_take` is `Term::NONE`, which the crane never compares.

Reading found a second way. A release adopts the term of an offer that has expired. A crane whose clock is behind offers that term again, so the next take seemed no later than the release.

**Fix.** In both cases the console asks with the term just before the offered one. The release ends only if the crane then names this console, which no disk can make it do.

**Cost.** None.

**Tests.** `a_take_with_no_answer_also_ends_a_release_from_before_the_crane_was_heard` and `a_take_with_no_answer_ends_a_release_that_has_the_term_of_an_expired_offer`. Both failed before the fix.
