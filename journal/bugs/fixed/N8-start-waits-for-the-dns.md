# N8. A silent DNS holds up a start for 10 s

Status: fixed

**How it showed.** With a silent name server a restart took 10 s, also on the path that needs no name.

**The cause.** `hawser endpoint` resolved every name before it started anything.

**The fix.** A start waits 200 ms for names. A slower one is an outage with a warning, and is looked up again at once on the reloader's thread.

**The test** is `a_start_does_not_wait_for_a_silent_name_server`. It fails without the fix.

**The first case.** In `host.py silent_dns` the last miss is 251 ms after the restart.

**The cost.** A name that takes over 200 ms gives a warning, and its path comes up 200 ms later than before.

## Reloads and the library

Both still waited for their names, and a reload also waited behind a periodic look-up. Both now have the start's 200 ms, or 2 s for a name that the file did not have before, since that may replace an address that works.
The service's look-ups have a thread of their own, and the library follows a slow name on a passing one. The same test now reloads too. The library's part has no test, and `add_peer` and `set_peers` still wait, as they say.

## The attack

A separate review covered the change, ran nothing new, and found no fault. Only the names of relays and peers get the 200 ms, and a missing one is a warning, so a slow name cannot fail a start.
