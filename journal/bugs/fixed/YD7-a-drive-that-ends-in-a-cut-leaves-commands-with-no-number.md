# YD7. A direct drive that ends while its crane is cut off leaves commands with no number

Status: fixed

Found by the outside test of direct drives (a model). No release had it.

**How it showed.** A desk went to another crane during a cut of 0.6 s. 31 of its 85 commands had no number at the first crane.

**Cause.** The host told the crane the drive's true end only once, and that was lost in the cut, or came before the crane had ended the drive.

**Fix.** The host tells it again with each answer of the crane's record. One of those says that the drive has ended.

**Cost.** Five short frames for each command stream at each such answer.

**Test.** `so_do_those_of_a_direct_drive_that_ends_while_its_crane_is_cut_off`.
