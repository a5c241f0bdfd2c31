# Q6. Losses at the gateway have no incident

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** The centre logged 2,404 messages as lost at its gateway, in `good` seconds and with no incident. The crane called those 12 s a gap of 0.6 s.

**Cause.** The recorder never saw an adapter's failures. A sender hears of losses in lumps, and measured only one lump.

**Fix.** [One account of each stream](../../decisions/one-account-of-each-stream.md) reads them. The gap has the cause `undelivered`, and lasts while a stream misses most of its messages.

**Test.** `no_view_is_kinder_than_the_applications_own_record`, and `an_application_that_takes_nothing_is_an_outage_as_long_as_it_is_away`.
