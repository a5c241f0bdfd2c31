# RS4. A pause of 3 s of a host's machine takes every desk's crane away

Status: fixed

**Found by** the outside test of backups and restores (a model).

**How it showed.** The whole machine stood still for 3 s. At the thaw systemd aborted the sound service, and both desks had no crane, in 3 of 3 runs.

**The cause.** With `WatchdogSec=2s`, systemd's timer had run out before the service could answer.

**The fix.** A child process judges the workers by counting its own waits of 250 ms, so a pause of any length is one wait. After nine with no answer it aborts the service. All units have `WatchdogSec=1h` as a backstop.

**What failed.** At first a thread did that. A process that was stopped as a whole was then restarted only after an hour, and `a_stuck_service_is_restarted` failed. A child that sent `WATCHDOG=trigger` needed `NotifyAccess=all`, which broke the units' limit of exposure.

**The cost.** One more process, and four calls a second through each worker in place of two.

**The test** is `under_its_unit_a_service_outlasts_a_pause_but_not_a_stuck_worker`, in `program/supervisor.rs`.

**Still open.** A pause of over an hour still ends in a restart.
