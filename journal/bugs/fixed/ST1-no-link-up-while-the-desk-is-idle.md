# ST1. A crane that was reloaded in an outage got no `link_up` while its desk was idle

Status: fixed

Found by an outside test (a model).

**Cause.** The fix of [WB1](WB1-false-link-up-after-a-cranes-reload.md) waited for the clock's check, which does not advance in an idle stream.

**Fix.** Three mechanisms remembered who was owed a `LinkUp`: the peer, a note in shared memory, and the library's rings. All are deleted. Each epoch begins with the link's state, and a forwarded one takes that from its first Upstream frame.

**Cost.** One more event in each epoch. The log has one more line for each stream that starts.

**Test.** `a_crane_that_is_reloaded_in_an_outage_hears_when_that_is_over`, and `a_new_epoch_begins_with_the_true_state_of_its_link`.
