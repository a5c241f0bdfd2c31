# XL6. With `/dev/shm` full, a crash loses the numbers that are owed

Status: open

Found by the outside test of clients (a model), on real processes.

**How it shows.** The reader has frames for 68 of 400 confirmed messages, and nothing has warned.

**Cause,** from reading. The notes fall back on private memory.

**Fix to try.** Keep the notes in the state directory then, and raise `state_not_saved` if that fails too. No fix has been built.

[Its script](../../../tests/open-bugs/clients/xl6-full-shm-loses-waiting-frames-unannounced.py) is expected to fail.
