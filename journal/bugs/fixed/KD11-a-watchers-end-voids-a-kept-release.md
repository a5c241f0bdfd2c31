# KD11 and KD16. A watcher's end outdates a release of the driver or the crane

Status: fixed

Found by the outside test of the fixes of compare-and-set (a model), on real processes. The cause is from reading.

**How it showed.** A standby kept a driver's release. A watcher of that crane restarted, the standby took over, and the desk drove on (KD11). A crane's release that was held up was `too_old` for the same reason (KD16).

**Cause.** [KD10's fix](KD10-an-older-assignment-undoes-a-release-at-the-next-host.md) counted the end of any grant as a command.

**Fix.** A watcher's counts only while the crane has no driver, so there is no stop to outdate.

**Cost.** KD10 is open again for the watcher of a crane that has a driver. To mend both takes a second age on the wire, which was not built.

**Test.** `a_watchers_release_does_not_void_the_drivers_kept_one`, which failed before.
