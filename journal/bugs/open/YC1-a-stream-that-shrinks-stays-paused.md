# YC1. A paused stream whose messages get shorter stays paused

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** Messages grow from 1 to 60 kB for 4 s, and the centre pauses them. At 1 kB again, all are still lost after 20 s, though the thread has room.

**Cause,** from reading. `Pace::measure` scales a paused stream's old demand by its count of messages, since marks carry no sizes.

**Fix to try.** Let a paused sender sample its messages' lengths, and put the packets that they would take in its marks. No fix has been built.

[Its script](../../../tests/open-bugs/streams/yc1-a-stream-whose-messages-get-shorter-stays-paused.py) is expected to fail.
