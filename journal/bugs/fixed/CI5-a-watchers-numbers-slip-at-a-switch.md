# CI5. A watcher's numbers slip when a direct drive ends

Status: fixed

Found by CI, in one run of `desks-faults-direct`. No release had it.

**How it showed.** A desk that watched a crane had a gap at a switch, and after it each number of both streams was lower than its place among the sends. So a message was neither delivered nor numbered.

**Cause.** A watcher keeps its epoch through a switch, so all that the crane's gateway refuses meanwhile must be in the crane's count. Two kinds of refusal were not:

- A change of desks counted as a change of control. If a stream had no epoch just then, what waited in its socket was refused later, inside the next epoch. That hits all streams at once, as in CI.
- A driver's epoch that the desk had closed stayed on the drive until the end of the crane's turn, and that turn refused what waited.

**Fix.** A change of desks refuses nothing. A stream whose driver's epoch has ended is not read until it has gone to the host, and the count has whatever is refused from that end on.

**Cost.** One more comparison when a drive's stream is fed.

**Tests.** `what_waits_for_an_epoch_is_refused_after_a_change_of_consoles_but_not_of_desks`, and `a_recorder_gets_numbers_for_the_pictures_that_wait_at_a_crane_when_its_driver_reloads`.

**How it was found.** CI's record was gone. The case's own terminal and judge, with ten changes a second and a crane that stood still for 12 to 30 ms at a time, broke the same rule in two of four runs, each time for both streams.
The first guess was the second cause alone: a desk that stops or leaves does not close its streams, and only a reload does.
