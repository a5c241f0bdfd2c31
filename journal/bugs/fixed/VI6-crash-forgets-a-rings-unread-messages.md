# VI6. A crash forgot a ring's unread messages

Status: fixed

Found by the outside test of fixes (a model).

**How it showed.** 10 to 19 were in a ring, the service was killed, and the program ended without reading. No line named them.

**Cause.** No [note](../../decisions/notes.md) had what was unread.

**Fix.** A message is in a note from when it enters the ring until it is settled. The next run names the rest as `left_unread`, as a service that stops does. It is not `unreported`, since the program may yet read them.

**Cost.** Two searches for each message, which were not timed. The line also has messages that were read since the service last looked.

**Test.** `the_successor_of_a_killed_service_names_what_that_left_in_a_ring`. It failed before the fix. The first case now holds.
