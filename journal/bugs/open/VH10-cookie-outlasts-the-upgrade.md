# VH10. A Fast Open cookie from before the upgrade still carries an old write

Status: open; no rule in the tunnel can mend it without refusing sound clients

**Found by** the outside test of the fixes of control, tunnels and fleets (a model).

**How it shows.** TB10's script, with its first connection under c538f867: the write arrives 2 s old.

**Cause.** The client keeps its cookie, and its repeated SYN looks like any new one.

**Fix.** None is known in the tunnel. The changelog's step is to flush the clients' cookies.

**Attempt.** A capture shows that Linux repeats such a SYN with no data and no cookie. The only sign is that the handshake's last packet carries the write.
But a fresh client with `TCP_QUICKACK` off sent the same two packets, with the same flags and header lengths. To reset those would shut it out after each take, for the two minutes in which a SYN is repeated. That was not built.

**Why no other rule can.** The first SYN never reaches any part of Hawser, which may not even have run then. So the old write and that client's new one are the same packets at the same times, and any rule passes both or refuses both, as in [Z6](../limits/Z6-repeats-in-the-tunnel-bring-old-writes.md).

**Test.** `tests/open-bugs/run vh10` is expected to fail. Its client gets the cookie under `keep_tcp`.

It also needs a server with Fast Open, which is not Linux's default.

[The manual](../../../docs/limits.md#known-issues) lists it.
