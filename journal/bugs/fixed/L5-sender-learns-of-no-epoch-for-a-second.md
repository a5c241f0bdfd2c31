# L5. In a storm of faults, a sender learns of no new epoch for a second

Status: fixed

Found by CI, once.

**How it showed.** In `every-fault-long`, a restarted crane began four epochs. Their sender had logged none of them a second later.

**Cause.** It is no fault of Hawser. The storm's steps follow from the seed, and its kills and starts match the logs. About 10 ms after those epochs began, it cut all three paths towards the centre, and left only the fibre towards the crane.
That lasted until the crane was killed. So the crane heard its sender, and no answer could get back. The sender was not paused, as was first thought: it logged a refusal every 50 ms.

**Fix.** None is needed in the program. The judge does not know a storm's cuts, so `tests/system/run --timed` can still count such an empty epoch. CI does not.
