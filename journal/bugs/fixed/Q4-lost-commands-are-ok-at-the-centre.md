# Q4. Lost commands are ok at the centre

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** 5 to 6% of the commands never came. The centre said `ok`, with no alert.

**Cause.** The trouble left out the losses that the peer had confirmed, although the ratio had them.

**Fix.** [One account of each stream](../../decisions/one-account-of-each-stream.md) counts what was lost, refused or never confirmed, for every view.

**Cost.** Both ends now raise the alert for one loss.

**Test.** `no_view_is_kinder_than_the_applications_own_record`, and `each_kind_of_miss_counts_in_the_seconds_the_status_and_the_incidents`.
