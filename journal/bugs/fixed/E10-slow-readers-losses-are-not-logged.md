# E10. A slow reader's losses were not logged

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The log had about 15 of 1,600 losses.

**Cause.** The program released what had run out, and told only a count.

**Fix.** As for E5: the service has the numbers. With that alone the finder's script still failed, since the log merged all but 266 of 1,751 into counts. A ring now has the exact log of an unframed gateway. Losses of an earlier epoch get a `lost_earlier` line.

**Cost.** More lines for a slow reader.

**Test.** `every_record_agrees_with_attached_readers_that_stall_end_and_start_late`. It failed before the fix.
