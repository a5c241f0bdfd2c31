# KL2. A linked sender's last sends got no number after its crash

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** In six of eight crashes, 2 to 20 sends that had succeeded were in no frame and no line.

**Cause.** The note rose only when the worker had taken them.

**Fix.** A send notes its own number, and the next run raises the epoch's end by that.

**Cost.** Two stores for each send of a linked program that has a file.

**Test.** `the_last_sends_of_a_linked_program_that_crashes_get_numbers_after_its_next_start`.
