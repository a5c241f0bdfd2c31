# M4. The log drops whole epochs when the link flaps

Status: fixed

**Found by** the outside test of a whole port's record (a model).

**How it showed.** After 40 short outages, the log lacked the ends of several epochs, and so their counts.

**Cause and fix.** Lines about epochs shared one limit with those about the link and the target rate. They now have a reserve of their own: 20, and two more each second. Epochs that change faster than both limits allow are still summarised.

**Cost.** Up to two more lines a second for each stream.

**Test.** `a_link_that_flaps_holds_up_no_line_about_an_epoch`. The finder's script fails on c538f867, and held in 3 of 3 runs with the fix.
