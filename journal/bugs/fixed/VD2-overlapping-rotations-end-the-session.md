# VD2. Two rotations that overlap end an honest session

Status: fixed

Found by the outside test of the fixes of control (a model).

**How it showed.** One end's key was rotated one step behind the other's. The last edit ended the epoch, in all four orders.

**Cause.** An end moved to the pair that its peer had proved. That was the pair that it listed first, so it never sent its own proof of it.

**Fix.** An end that moves to a pair that it has not proved itself goes on sending proofs.

**Cost.** Nothing acknowledges a proof. So after such an overlap one end's control packets have a KeyProof frame until the next session or rotation.

**Test.** `a_rotation_that_is_one_step_behind_the_other_ends_loses_no_message`. It was not run before the fix. The script holds now.
