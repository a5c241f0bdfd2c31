# UB5. A program could not take its stream during a reload

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** For a round trip after a reload, `sender()` and `receiver()` failed with "no such stream for this user".

**Cause.** The service refuses a stream that it is replacing, and a first request took that as final.

**Fix.** The library asks again, as when the service is away.

**Cost.** Taking a stream that has just been removed succeeds too, and its handle then closes.

**Test.** `a_program_can_take_a_stream_that_a_reload_is_replacing`. The finder's script failed before the fix.
