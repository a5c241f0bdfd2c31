# JM3. A direct assignment that has failed still shows its crane

Status: fixed

Found by CI, as a rare `right-crane` in the system case `desks-faults-direct`. No release has it.

**How it showed.** A host was paused just after it had offered a direct drive. The desk connected and got the video. The host woke and answered `unconfirmed`, and the desk dropped the crane 20 ms later.

**Cause.** A desk kept a grant that was not confirmed until a host told it otherwise.

**Fix.** It drops that when its reservation ends, by its own clock, and looks at the clock before each delivery. The host answers no earlier, unless the crane has said that the grant is gone.

**Cost.** A direct assignment whose crane falls silent after its offer takes the whole 2 s to fail.

**Test.** `a_direct_assignment_fails_only_once_its_desk_has_left_the_crane`.
