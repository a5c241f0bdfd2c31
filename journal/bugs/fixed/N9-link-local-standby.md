# N9. The standby of a link-local relay never takes over

Status: fixed

**How it showed.** With link-local IPv6 relays, the path stayed dead after its active relay was killed.

**The cause.** The kernel gives the sender's address a scope, which the file need not have. The pool compared whole addresses, and took the standby's answers for the active relay's.

**The fix.** An address with the same scope is preferred, and otherwise any scope matches. `Trunks::find` had the same mistake, and has the same fix.

**The test** is `a_standby_takes_over_although_its_answers_have_another_scope`. It fails without the fix. No test has a shared trunk with a scope.

**The first case.** In `host.py failover link-local` the last miss is 135 ms after the kill.

**The cost.** None.

## The attack

A separate review covered the change, ran nothing new, and found no fault. A shared trunk with a scope still has no test.
