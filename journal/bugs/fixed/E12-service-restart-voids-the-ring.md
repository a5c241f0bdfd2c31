# E12. A restart of the service voided the ring

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** 100 messages with 10 s left became losses, although control had not changed.

**Cause.** The program gave all up at each new connection, in case of a hand-over. A ring that ended also had to fit a queue of 4 MiB.

**Fix.** Only the end of a spell voids them now, and the queue has room for the whole ring.

**Cost.** Up to 32 MiB more for a stalled stream. A crane with a list of consoles, or behind a switchboard, still loses them once the new service names a controller or a desk, since that service cannot know that it is the same spell.

**Test.** `commands_outlast_their_service_while_control_does_not_change`. It failed before the fix.
