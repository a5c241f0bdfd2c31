# E9. Many streams returned slowly

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** One program read all 8 streams of each of 250 cranes. After a restart of its service it needed over 2 s to have them all again.

**Cause.** It asked for one stream at a time, and each answer waited for a turn of the busy worker.

**Fix.** Since 58e94aa3 a program announces 64 streams at once, and the service asks its workers for all of them together. The script has held since then.

**Cost.** Four sessions of each user may each keep 64 more descriptors open for a moment.

**Test.** `many_streams_come_and_return_in_a_few_turns_of_their_worker` counts, and times nothing. It holds the worker during every request but the announcements, and 160 streams may need three of those. It was written after the fix, and was not played without it.
