# TB8. A reload hid a ring's losses from the next program

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A reader ended with 20 messages unread, and its service reloaded the stream. The next reader got only the new epoch.

**Cause.** The events that waited for a program ended with their stream.

**Fix.** If they report any miss, they wait for the next program of that name, through any number of reloads. A service that restarts leaves them only in its log.

**Test.** `the_next_program_hears_of_what_was_lost_before_two_reloads`.
