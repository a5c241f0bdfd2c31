# T5. A new standby gives the controller another number, and cuts it off

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** A standby had taken the crane, and another was added whose name sorts before it. No command arrived from the controller's reload until the crane's. With `takeover_after`, the crane went to a third console.

**Cause** and **fix** are those of [T2](T2-fleet-swaps-the-consoles-keys.md): a number was a place in the list, and the tokens and the handshake have it.

**Test.** `a_standby_that_comes_or_goes_gives_no_other_a_new_number`, which failed before the fix.

**Cost.** Such an edit needs one more entry in the inventory. A run into an empty directory has nothing to compare with, so keep the output.

## The attack

By a second black-box test, on real processes. With the edit that the error asks for, the controller was kept through a roll-out of 2 s for each host, with a takeover after 1 s.
