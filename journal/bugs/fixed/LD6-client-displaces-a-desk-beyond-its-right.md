# LD6. A client took control from a desk that it may not change

Status: fixed

Found by the outside test of desks (a model), as a lead.

**How it showed.** A client with `assign`, whose `desks` had only desk 2, gave desk 1's crane to desk 2. Desk 1 became a watcher. The manual says that `desks` limits which desks it changes.

**Cause.** Only the desk in the request was checked.

**Fix.** The switchboard also asks about the desk that it would displace, under the lock in which it does that. The answer is `forbidden`, and nothing changes.

**Cost.** Such a client cannot take over from another desk, even a dead one, until its `desks` has that one too.

**Test.** `a_client_takes_a_crane_only_from_a_desk_that_it_may_change`. It fails with the program from before the fix.
