# UB3. `hawsersrc` dropped the losses after an end

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A sender sent 50 messages into a cut, and restarted. None was named on the bus, or counted in `lost`.

**Cause.** The source ignored `LostAfterEnd`.

**Fix.** It posts and counts them. The field `earlier` marks these, and a `hawser-late` of an earlier epoch.

**Test.** `a_source_posts_what_its_sender_has_sent_into_a_cut_before_a_crash`. The finder's script failed before the fix, and holds.
