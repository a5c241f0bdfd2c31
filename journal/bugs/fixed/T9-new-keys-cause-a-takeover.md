# T9. A roll-out of new keys gives the crane to its standby

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** With `takeover_after = "1s"`, new keys were rolled out with 3 s for each host. The standby took the crane over, and kept it.

**Cause.** A crane has one key for each console. Once the controller had its new keys, the crane heard only the standby. No order of the hosts is safe, since the inventory does not know who is in control.

**Fix** (`fleet/succession.rs`). `hawser fleet` refuses new keys for a crane whose last file has `takeover_after`. An exception with `takeover = false` removes that from the crane first.

**Test.** `no_keys_are_replaced_at_a_crane_that_a_standby_may_take_over`, which failed before the fix.

**Cost.** To replace such a crane's keys takes three roll-outs, and the old keys work until the second. With files that are written by hand, the operator must do the same: a controller that cannot be heard is silent, and the guide says so.

## The attack

By a second black-box test, on real processes. With the edit that the error asks for, the controller was kept through a roll-out of 2 s for each host, with a takeover after 1 s. It found two more edits of this kind, which are refused now. Each has a test that failed before.

- **A move to another host, or any other removal of a console,** with `takeover_after`. Test: `no_console_leaves_a_crane_that_a_standby_may_take_over`. So these take three roll-outs too.
- **New keys together with a crane's first standby, or the removal of its last.** The crane was released, since a console with no list has no name. Test: `keys_are_not_replaced_while_a_cranes_list_comes_or_goes`.
