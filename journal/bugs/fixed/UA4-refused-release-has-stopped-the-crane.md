# UA4. A release that has stopped the crane answers "not in control"

Status: fixed

Found by an outside test of takes, releases and desks (a model).

**How it showed.** North releases, and south takes the free crane before north has heard the answer. The release fails with `not_in_control`, although only `unconfirmed` may follow an effect. The right console has the crane. It came with the fix of I1.

**Cause.** `Candidate::handle_refusal` judged a release by the controller in the next Busy, which does not show whether the crane has obeyed it.

**Fix.** If the console may have had the crane, and the Busy names another, the release is `unconfirmed`. It is `not_in_control` only if the Busy's age shows that the other's take came before the release began. It never succeeds then (I1).

**Cost.** A release that was lost, after which a standby took over, is `unconfirmed` too, since its console hears the same. So is one within a one-way delay after another's take, or at a crane that tells no age.

**Tests.** `a_release_that_has_stopped_the_crane_is_unconfirmed_if_a_take_comes_before_its_answer` failed before. `a_release_is_refused_if_a_take_that_its_console_has_missed_came_first` guards the other side.
Two tests demanded `NotInControl` where the console cannot know it, and now demand `NoAnswer` there: `a_release_fails_if_a_standby_has_taken_over_before_it_arrives` and `a_release_succeeds_only_if_the_crane_then_obeys_nobody`.
