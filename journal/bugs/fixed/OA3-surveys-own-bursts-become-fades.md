# OA3. A survey records its own bursts as fades

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** Three clean paths behind one queue showed up to 1% loss, and 17, 2.5 and 1.3 Mbit/s.

**Cause.** The paths always sent in the same order, so the first took all the room in the full queue. And a path whose burst was lucky tripled its next one, and then kept the others' shares.

**Fix.** They send one probe each in turn, in a random order. After two bursts that filled the link, one that does not triples nothing.

**What failed.** With an order that rotates, shares were up to 1.8 times the fair one. With a random order alone, one of eight paths had twice its share.

**Cost.** After a long dip, the bursts need one more step to find the rate again.

**Test.** `clean_paths_behind_one_queue_lose_nothing_and_show_like_shares`. It failed before the fix.
