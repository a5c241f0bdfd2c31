# XT2. A stall dates `hawser take` too early

Status: fixed

Found by CI, as a rare failure of `a_take_that_a_full_memory_cannot_hold…`, and traced by the outside study of CI's failures (a model).

**How it showed.** A take just after the crane's start was refused as older than that start.

**Cause.** The command dates itself by its list, less the whole wait for that. The first fix asked once more, and only on the same machine. So a second stall, or any with `--host`, still did it.

**Fix.** After a slow answer it asks for the time alone, up to three times. No answer can make the date too late. With `--host` only a take does that, and only in its first 500 ms.

**Cost.** A take with `--host` starts up to three small requests later. On a path whose first request takes over 500 ms, one request still dates it.

**Test.** `a_stall_of_either_side_does_not_change_the_date`, in virtual time. It fails with one further request.
