# H28. An assignment that waits at a paused host can displace a later one

Status: open

**How it shows.** In an outside check, a request waited at the Unix socket of a paused host for 3.2 s. It then succeeded, and took the desk from an assignment that another host had confirmed meanwhile.
Its client was still waiting, and was told so. A request whose client had hung up did nothing. There is no test.

**Cause.** The Unix socket gives no time of arrival, so the limit of two seconds counts from the reading.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
