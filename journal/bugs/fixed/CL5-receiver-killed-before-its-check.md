# CL5. Receiver killed before its check

Status: fixed

**Found by** the outside test of clocks (a model).

**How it showed.** The receiver alone was paused unseen for 45 ms while the routes were as much longer, and was killed 0.5 s later. About 128 messages of 70 ms were never named.

**Cause.** The check kept its doubt to itself, and only in the process's memory.

**Fix.** [The checked mark](../../decisions/checked-marks.md) never reaches such messages. A gateway also keeps their numbers in [a note](../../decisions/notes.md) before it hands them over, and its next run names them as `late`.

**Cost.** After a crash, the messages of about the last round trip are named, although most were on time.

**Test.** `the_successor_of_a_killed_gateway_names_what_that_had_not_checked`. The first case then held in 3 of 3 runs: about 128 late messages each, all named, among 251 to 288.
