# E14. Closing a stream hung while the service was paused

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The call had not returned after 8 s.

**Cause.** The program's own thread asked the service, with no limit.

**Fix.** Only the library's keeper talks to the service. A call gives it a job, and waits for a bounded time.

**Cost.** A call that takes a stream wakes one more thread.

**Test.** `no_call_waits_for_a_paused_service_and_each_acts_when_that_goes_on`. It failed before the fix.
