# H27. A desk that restarts can leave its player with an old picture

Status: open

**How it shows.** This was found by reading, and has no test. A desk with `rtp = true` joins its cranes into one RTP source, because a browser behind MediaMTX ignored a new source in 32 of 32 changes.
That state is only in memory. After a restart of the desk the source jumps, so such a player would keep its last picture, which may be another crane's.

**A lead.** Derive the source from the desk, and its timestamps from the wall clock, or keep them in a file that outlasts the process.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
