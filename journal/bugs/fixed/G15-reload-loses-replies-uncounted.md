# G15. Reload loses replies uncounted

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** After a reload of the forwarding end, none of 20 replies arrived or was in a line.

**Cause.** The sockets of an entry that had gone stayed open, and were never read.

**Fix.** They are read with the worker's periodic work. The replies count as refused at the entry's successor, or have a line under the old name if there is none.

**What failed.** The first try left their poller in the worker's, under the key of a stream that had gone. Nothing was counted.

**Cost.** One poll for each such entry, for two minutes.

**Test.** `the_replies_to_an_entry_that_a_reload_has_changed_or_removed_are_counted`.
