# XC6. An epoch that the console never saw got no numbers

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** A console crashed within one delay of its take, and never accounted for the epoch that its invitation had begun.

**Cause.** It ignored the end of an epoch of which it had no note. It could not tell that from one whose note a boot had taken.

**Fix.** A receiver notes each session in which it has had no epoch, and [the ends](../../decisions/one-outcome.md) name their session. With that note the numbers are lost. With none they are `unreported`, which also covers the boot that [T30](T30-unclean-end-leaves-no-number.md) left.

**Cost.** One note for each receive stream at each handshake.

**Test.** `whoever_is_killed_between_any_two_steps_each_message_has_one_true_outcome`, and `a_receiver_that_has_booted_says_which_numbers_are_in_doubt`, which failed before. The script held.
