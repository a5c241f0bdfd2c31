# T9. A roll-out of new keys gives the crane to its standby

Status: fixed

**Who found it.** A tester, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** With `takeover_after = "1s"`, new keys were rolled out with 3 s for each host. The standby took the crane over, and kept it.

**Cause.** A crane has one key for each console. Once the controller had its new keys, the crane heard only the standby. No order of the hosts is safe, since the inventory does not know who is in control.

**Fix** (`fleet/succession.rs`). `hawser fleet` refuses new keys for a crane whose last file has `takeover_after`. An exception with `takeover = false` removes that from the crane first.

**Test.** `no_keys_are_replaced_at_a_crane_that_a_standby_may_take_over`, which failed before the fix.

**Cost.** To replace such a crane's keys takes three roll-outs, and the old keys work until the second. With files that are written by hand, the operator must do the same: a controller that cannot be heard is silent, and the guide says so.
