# VE4. A ring's log lacked lost and late numbers around a reload (rest of E10)

Status: fixed

Found by the outside test of the fixes of desks and rings (a model).

**How it showed.** Across two reloads a program got 18 lost and 2 late numbers. The log had 9 and 0.

**Cause.** A late message of an earlier epoch had no line; `late_earlier` mended that first. And both sides let go of a ring when its stream ended, although the program could still read, lose or keep what was in it.

**Fix.** The library goes on naming misses in the old ring. One thread of the service follows such rings for their deadline and 10 s more. It logs each miss, and counts it for the stream's successor. A service that stops cannot know what the program will still read, so it names those numbers as `left_unread`.

**What was dropped.** To make losses of all unread messages at the end would have cost good messages at every reload. A worker cannot follow the old rings, since a program can hold up whoever frees their pages.

**Cost.** An old ring's pages are freed that much later. At most four rings of one stream are followed. An older one gets `left_unread` too, and a message that is kept for over 10 s is late only in the program's own record.

**Test.** `every_record_agrees_on_a_ring`, which failed before the fix. `what_a_reader_misses_after_a_reload_has_ended_its_ring_is_logged_and_counted` and `a_service_that_stops_names_what_it_leaves_in_a_ring` came with it.
