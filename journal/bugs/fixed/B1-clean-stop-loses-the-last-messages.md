# B1. A crane that stops cleanly loses its last confirmed messages at the host

Status: fixed

**Found by** the outside test of desks (a model).

**How it showed.** In 25 of 25 stops the crane logged 40 messages as confirmed. The recorder had 34 to 39, no loss, and an unclean end.

**The cause.** Each end of an epoch at its source renewed the queues, as a new assignment does. That dropped what waited, and abandoned what was on its way.

**The fix.** A queue keeps the epochs that have ended, in order. It sends the rest of each, waits until the peer has accounted for that or the deadline has passed, and then ends it as the source did: `Connection::finish` gives the last number. The commands that a host has from a desk that goes run out in the same way. A new assignment still cuts all of that short. To close the stream and add it again was not tried, since a new assignment could not cut that short.

**The cost.** The crane's next epoch waits for that end: for a desk that does not answer, up to two deadlines and 50 ms, and after a clean end until the desk has the last number. Messages that expire meanwhile are numbered losses.

**The test** is `a_desk_gets_the_last_messages_and_the_last_number_of_a_crane_that_stops`, in `program/api/desks.rs`.

**Still open.** A crane's `confirmed` still means that the host has the message, so a host that dies loses what it holds.
