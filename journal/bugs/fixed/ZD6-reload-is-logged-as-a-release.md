# ZD6. A drive that a host's reload has ended is logged as `released`

Status: fixed

Found by the outside test of the fixes of commands (a model), on real processes.

**How it showed.** A host's reload started its connections to a desk and its crane anew, so the desk lost its crane. In some runs its log gave the cause `released`.

**Cause.** The crane ended the grant, and its session ended before the answer came. The host forgot that end with the session, then found the grant missing, and took that for a release at another host.

**Fix.** It keeps the cause of an end that got no answer.

**Cost.** None.

**What remains.** The crane keeps no cause. So a host that has not asked for the end itself still says `released`, as is right for the usual case.

**Test.** `a_drive_that_a_hosts_reload_has_ended_was_not_released`, which failed before.
