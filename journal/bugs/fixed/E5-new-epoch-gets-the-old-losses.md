# E5. A new epoch was charged with the old one's losses

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** South counted 50 of its 100 delivered messages as lost. They were north's.

**Cause.** The program told the service only a count.

**Fix.** It names the epoch and the numbers, in a ring of its own. See [the decision](../../decisions/readers.md).

**Cost.** 328 KiB more of address space for each receive ring.

**Test.** `the_losses_of_one_epoch_are_not_charged_to_the_next`. Its first two forms passed before the fix, and the last was not run on the old code. The finder's script showed the bug.
