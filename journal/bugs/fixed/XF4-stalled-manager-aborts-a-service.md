# XF4. A service killed itself when its service manager stalled

Status: fixed

Found by the outside test of troubles from the field (a model).

**How it showed.** The manager read no notifications for 8 s. The sound crane ended with SIGABRT after 5 s.

**Cause.** Notifications were sent with a blocking socket, by the thread that also feeds the watcher. So did reloads and stops wait.

**Fix.** A ping that does not fit is dropped. The other notifications wait in a bounded queue, which a thread of its own sends in order.

**Cost.** One thread. The end of the process waits up to a second for a stalled manager.

**Test.** `a_stalled_supervisor_holds_up_nothing_and_hears_all_afterwards`, for an endpoint and a relay. It failed before the fix. The script holds.
