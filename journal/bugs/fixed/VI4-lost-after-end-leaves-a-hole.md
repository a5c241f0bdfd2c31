# VI4. A desk's `lost_after_end` left a hole

Status: fixed

Found by the outside test of the fixes (a model).

**How it showed.** With a steady latency and a lossy path, a change of crane ended an epoch at 91, and `lost_after_end` named 116 to 120.

**Cause.** A port ends its epoch at once, while its stream goes on counting what it has held.

**Fix.** A port remembers where it has ended its last 256 epochs, and the line begins there.

**Test.** `the_losses_after_an_end_begin_where_the_desk_has_left_the_epoch` fails with the fix taken out. In the finder's script, all three lines begin at their epoch's `next`.
