# E4. A program got commands after a confirmed release

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** 26 of 30 commands came after `hawser release` had returned.

**Cause.** The library, the rings and `hawsersrc` each had a rule of their own for a change of control, and all three ignored a release.

**Fix.** One rule, in `runtime/voiding.rs`, voids at every change of the controller. `hawsersrc` asks the library as each buffer leaves.

**Cost.** Unread commands become losses at a release too.

**Test.** `no_command_waits_in_any_ring_after_a_release`. It failed before the fix. `what_waits_in_a_source_at_a_release_is_lost_and_does_not_leave` covers `hawsersrc`, and was written after it.

**Still open.** A stream that a reload has closed is not voided (E3).
