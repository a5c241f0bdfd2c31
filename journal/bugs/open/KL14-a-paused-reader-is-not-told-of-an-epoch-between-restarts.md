# KL14. A ring's reader that is paused through two orderly restarts is not told of the epoch between

Status: open

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it shows.** About 90 messages are never named to the program. The log has them all. After two crashes the program gets them too.

**Cause.** `Feed::cut_off_at` tells no place for a ring that its service has closed.

**Left.** No fix was built, for lack of time. The reader could tell its place after a closed ring too, if that repeats nothing that it has read there.

[Its script](../../../tests/open-bugs/rings/kl14-a-paused-reader-is-not-told-of-an-epoch-between-restarts.py) is expected to fail.
