# G12. Restart with a new crane resets the others

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** A centre restarted with one more crane and key, and the first crane's TCP connection was reset.

**Cause.** The memories of all peers were used only if the last run had signed every key's mark. A new key has none.

**Fix.** Each peer is judged by the marks of its own key and file.

**What failed.** The first try stopped at a peer's first unsigned mark, and left the second unsigned. The next run then dropped its memory. The test of Z6 found that.

**Cost.** None.

**Test.** `a_restart_with_one_more_crane_and_key_keeps_the_connections_of_the_first`.
