# UA2. A host that is stopping answers that it has no desks

Status: fixed

**Found by** the outside test of desks (a model).

**How it showed.** From SIGTERM to the exit, the list of desks was empty, and each desk's request got 404.

**Cause.** A desk leaves the board when its streams close.

**Fix.** The list, and a request for a desk that is not found, get 503 then, as the cranes' list does. It cost nothing.

**Test.** `a_host_that_is_stopping_denies_none_of_its_desks`, which fails with the program from before.
