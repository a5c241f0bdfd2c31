# VA1. The first run after an upgrade lets versions fall

Status: fixed

Found by the outside test of the fleet's fixes (a model).

**How it showed.** On an output of c538f867, the first new run let `key_version`, `secret_version` or `generation` fall.

**Cause.** The least values came only from the inventories of later runs.

**Fix.** The first ledger reads them from the hosts' files. An end that has only its own key is taken to have replaced its derived one.

**Cost.** Such an end needs a higher `key_version` before it gets a derived key.

**Test.** `what_c538f867_had_left_behind_returns_neither_in_the_first_run_nor_later`.
