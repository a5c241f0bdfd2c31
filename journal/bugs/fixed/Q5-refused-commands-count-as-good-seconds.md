# Q5. Refused commands count as good seconds

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** A crane refused 1,001 of 1,001 commands for a misspelt name, and every second was `good`.

**Cause.** The recorder saw only sums of numbered messages, and no stream's epoch.

**Fix.** [One account of each stream](../../decisions/one-account-of-each-stream.md). A stream with no epoch is down, and its gap has the cause `no_epoch`.

**Cost.** A stream that only one end's file has makes its crane unavailable at that end.

**Test.** `no_view_is_kinder_than_the_applications_own_record`, and `a_stream_with_no_epoch_is_an_outage_that_hides_no_other`.
