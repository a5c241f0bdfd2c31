# XL6. With `/dev/shm` full, a crash lost the numbers that were owed

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** The reader had frames for 68 of 400 confirmed messages, and nothing had warned.

**Cause.** The notes fell back on private memory, in silence.

**Fix.** They fall back on a file in the state directory, whose name has the boot's. A later run with room moves it back into memory. If neither has room, also when the file must grow, the log has `state_not_saved`.

**Cost.** None while memory has room. In the state directory the kernel writes the pages back, so a disk that hangs can then hold up a worker.

**Test.** `notes_that_have_no_room_in_memory_outlast_a_crash_in_the_state_directory` and `notes_that_have_no_room_anywhere_raise_an_alarm`, which failed before. The script held.
