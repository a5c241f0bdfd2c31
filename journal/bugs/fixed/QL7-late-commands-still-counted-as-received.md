# QL7. A resting stream's late commands still counted as `passed_on` or `received`

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** In a third of the tries, five commands were named late and the sender counted none as lost.

**Cause.** A tally is repeated for some ticks with its old losses, and had the newest Checked frame before it.

**Fix.** The frame has the number from when its tally was made.

**Cost.** A check can reach the sender one tally later, which is most of a second on a resting stream.

**Test.** `a_check_never_overtakes_the_losses_that_it_has_found`, which failed before the fix. The script holds.
