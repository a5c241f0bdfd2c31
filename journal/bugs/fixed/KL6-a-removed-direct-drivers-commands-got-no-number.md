# KL6. A direct driver that was removed from its host's file left commands with no number

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** The crane ended the drive, and the desk went on numbering commands. About 300 had no number at the crane after 3 s.

**Cause.** The crane hung up with no word. Only its host told the desk so and passed its last number on, and that heard the desk no more.

**Fix.** From 250 ms to 5 s after a drive's end, the crane has a connection with no streams for that desk. A desk that still calls gets a new session. That ends its epochs, brings their last numbers, and refuses the next.

**Cost.** One more attachment at each path's relay for those seconds, after each direct drive. A removed desk that is also cut off from the crane for all that time still cannot tell it. The crane's end is then not `clean`.

**Test.** `a_direct_driver_that_its_hosts_no_longer_hear_tells_the_crane_its_last_number`, which failed before the fix. The script holds.
