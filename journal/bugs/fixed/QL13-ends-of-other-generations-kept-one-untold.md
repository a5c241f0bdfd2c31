# QL13. Four ends of other generations kept an owed one untold

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** A crane was moved by `generation` five times, and then back. The first host's last 100 messages were in no frame and no line.

**Cause.** Each epoch told the newest four ends, and nobody settles one of another generation.

**Fix.** The same epoch tells the next four, once a message after the last four is confirmed.

**Cost.** One more comparison for each feed.

**Test.** `one_epoch_tells_all_the_ends_that_it_owes_however_many_no_generation_can_settle`, which failed before the fix.
