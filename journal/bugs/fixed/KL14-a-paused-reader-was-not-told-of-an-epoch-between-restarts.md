# KL14. A ring's reader that was paused through two orderly restarts was not told of the epoch between

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** About 90 messages were named only in the log.

**Cause.** A reader told its place only after a ring that its service had not closed.

**Fix.** It tells it after every ring. The service leaves out what a reloaded stream hands on by itself.

**Cost.** If a service stops again before it has had any epoch, the next may repeat those losses.

**Test.** `a_reader_gets_the_numbers_of_the_epochs_between_two_orderly_restarts_once`, which failed before the fix. The script holds.
