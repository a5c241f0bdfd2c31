# T2. `hawser fleet` gives a standby another console's key

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** The inventory made a standby the crane's host, and the host its standby. If the old host was in control, the crane then obeyed the other with no `take`, and for a moment under the old one's name. If the standby was, the crane was released.

**Cause.** A console's number was its place in the list, and number 0 has the key that goes with the crane from host to host.

**Fix** (`fleet/succession.rs`). `hawser fleet` compares its new files with those of its last run, and refuses an edit that gives a console another number. The error has an `[[exception]]` with the new key `consoles`, which keeps the numbers, and so the keys.
The files still follow from the inventory and the fleet's key alone.

**Test.** `a_standby_that_becomes_the_host_gets_no_other_consoles_key`, which failed before the fix.

**Cost.** Such an edit needs one more entry in the inventory. A run into an empty directory has nothing to compare with, so keep the output.

## The attack

By a second black-box test, on real processes. With the edit that the error asks for, the controller was kept through a roll-out of 2 s for each host, with a takeover after 1 s. It found two more cases. Each now has a test that failed before.

- **An old exception gave number 0, and so the controller's key, to a standby that came back.** That is refused now. Test: `an_old_exception_gives_no_standby_the_controllers_key`.
- **Once a standby had become the host, the next move left the crane released,** as in [T27](T27-move-with-new-keys-needs-a-take.md). That is the safe outcome, and `hawser fleet` now says that a `take` is needed. Test: `a_move_that_needs_a_take_says_so`.

A third black-box test played all those cases again, and followed each error's remedy. They held. It found that `keeps_the_consoles` had become weaker, since it allowed any warning; it now allows only that of a `take`, where the old host has gone.
There is no warning when a standby that is in control is removed or renamed, because the inventory does not know who is. The crane then counts as released, as the guide says.
