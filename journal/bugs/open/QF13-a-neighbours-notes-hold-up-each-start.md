# QF13. A neighbour's notes hold up each start

Status: open

Found by the outside test of the fixes (a model), on real processes. QL9's fix brought it.

**How it shows.** Two containers share `/dev/shm`, and each has its own file at the same path. Each start of the second takes 4 s, for 0.2 before.

**Cause.** Notes are named by the file's path, so the neighbour's lock looks like that of a run that is stopping.

**Left.** It was 8 s, since a start waited twice. The rest needs the holder to say which directory its file is in, and there was no time for that.
We kept QL9's fix: that bug lost numbers, and this set-up already had no notes and an alarm for it.

**Test.** `tests/open-bugs/drives/qf13-a-neighbours-notes-hold-up-each-start.py`, on request.
