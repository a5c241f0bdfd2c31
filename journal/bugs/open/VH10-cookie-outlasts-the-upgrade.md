# VH10. A Fast Open cookie from before the upgrade still carries an old write

Status: open

**Found by** the outside test of the fixes of control, tunnels and fleets (a model).

**How it shows.** TB10's script, with its first connection under c538f867: the write arrives 2 s old.

**Cause.** The client keeps its cookie, and its repeated SYN looks like any new one.

**Fix.** None is known in the tunnel. The changelog's step is to flush the clients' cookies.

**Test.** None: it needs the old program.
