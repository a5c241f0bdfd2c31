# XC1. A console that got its crane back had no numbers for the time between

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** It crashed, a spare had the crane, and it took the crane again. About 530 messages of its last epoch got no number.

**Cause.** A sender kept only its latest end, and told that once, to whichever console came next.

**Fix.** It keeps [the ends](../../decisions/one-outcome.md) of eight epochs, each with its console, and tells that console until it has confirmed a later message.

**Cost.** A frame of about 24 bytes for each such end, for the first second of an epoch.

**Test.** `a_console_that_gets_its_crane_back_from_a_spare_gets_the_numbers_of_its_last_epoch`, which failed before, and `whoever_is_killed_between_any_two_steps_each_message_has_one_true_outcome`. The script held.
