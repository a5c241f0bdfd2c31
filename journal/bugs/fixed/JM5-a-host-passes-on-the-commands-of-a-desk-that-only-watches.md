# JM5. A host passes on the commands of a desk that only watches

Status: fixed

Found by [the model's checks of grants](../../decisions/one-order-judges-control.md#the-checks-of-grants), as soon as they were put back. It was not played on real processes.

**How it showed.** A driver was told to watch its own crane, and the crane's answer came after the command had failed. The host went on passing that desk's commands for one more round trip. The crane refused them.

**Cause.** The host marked the desk's grant as unlisted, and left its streams joined.

**Fix.** It stops them, as at every other end of a drive.

**Cost.** None.

**Test.** `a_drive_holds_through_any_fault_and_any_command`, which failed before.
