# H28. An assignment that waits at a paused host can displace a later one

Status: fixed

**How it showed.** In an outside check, a request waited at the Unix socket of a paused host for 3.2 s. It then succeeded, and took the desk from an assignment that another host had confirmed meanwhile.
Its client was still waiting, and was told so. A request whose client had hung up did nothing. The port with TLS did the same, and so could the commands.

**Cause.** A listener gives no time of arrival, so the limit of two seconds counted from the reading.

**Fix.** It counts from [the last time at which the listener's queue was empty](../../decisions/api.md#the-age-of-a-command).

**Test.** `an_assignment_that_has_waited_at_a_paused_host_does_nothing_whichever_way_it_came`.
