# T2. `hawser fleet` gives a standby another console's key

Status: fixed

**Who found it.** A tester, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** The inventory made a standby the crane's host, and the host its standby. If the old host was in control, the crane then obeyed the other with no `take`, and for a moment under the old one's name. If the standby was, the crane was released.

**Cause.** A console's number was its place in the list, and number 0 has the key that goes with the crane from host to host.

**Fix** (`fleet/succession.rs`). `hawser fleet` compares its new files with those of its last run, and refuses an edit that gives a console another number. The error has an `[[exception]]` with the new key `consoles`, which keeps the numbers, and so the keys.
The files still follow from the inventory and the fleet's key alone.

**Test.** `a_standby_that_becomes_the_host_gets_no_other_consoles_key`, which failed before the fix.

**Cost.** Such an edit needs one more entry in the inventory. A run into an empty directory has nothing to compare with, so keep the output.
