# TA6. A desk got `link_up` for a dead crane

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** When a host released a dead crane, its desk got `link_up`, and `link_down` a round trip later.

**Cause.** Both the receiver and the desk took each new epoch for a link that is up. The truth came only with the first Mark.

**Fix.** The Upstream frame also follows the Open, and until one has come the link stays as it was. A desk's port shows what its stream's connection has said, and adds nothing. The host counts a source whose epoch has ended as down.

**What failed.** The first fix said nothing after such an epoch, and the finder's random run flagged that. Applications and the recorder take a new epoch for the link's return. So `link_down` is now repeated in it.

**Cost.** A few bytes with each Open. No format changes.

**Test.** `a_new_epoch_does_not_tell_a_desk_that_a_dead_crane_is_heard` failed before the fix. `a_new_epoch_begins_with_the_true_state_of_its_link` was run only with it.
