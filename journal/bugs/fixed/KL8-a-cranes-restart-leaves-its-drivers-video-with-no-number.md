# KL8. A crane's restart left its direct driver's video with no number

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** The crane was restarted during a cut. About 100 messages that it had numbered were in no frame and no line at the desk.

**Cause.** Only the desk had had that epoch, and the crane's count began anew, so nobody could subtract.

**Fix.** A crane keeps its count in a note, and its next run goes on with it. A host ends its watchers' epochs at each new session, since the count leaves out the time in which nothing ran.

**Cost.** Three stores for each feed at a crane.

**Test.** `a_driver_and_a_recorder_get_numbers_for_what_their_crane_sends_into_a_cut_before_it_restarts`.
