# XL11. A reloaded sender's epoch does not begin with the link's state

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** With a steady latency at the receiver, a program got `LinkUp`, `EpochEnded` and `NewEpoch`, and then nothing.

**Cause.** `NewEpoch` waited for the old epoch's end, and the link's events never wait.

**Fix.** They are told at once, and again behind an epoch that waits.

**Cost.** Such an event comes twice.

**Test.** `an_epoch_that_has_waited_for_its_predecessors_end_begins_with_the_state_of_the_link`, which failed before.
