# XU6. A change of crane raises a critical alert

Status: fixed

Found by the outside test of a shift (a model), on real processes.

**How it showed.** A desk went on to another host's crane, and `HawserDeadlineMissed` fired at the crane that it left.

**Cause.** The host names the last commands late while their epoch runs out. The crane excused them only from the next epoch on, and told the host that some were lost.

**Fix.** What a host names late counts only if no change of epochs follows within a deadline and 300 ms. A host counts no losses of commands while the crane has no driver.

**Cost.** A correction of the clock bound behind a host counts that much later. A command that is truly lost just before its desk leaves counts only at the crane.

**Test.** `what_a_host_names_late_just_before_a_change_of_desks_is_no_miss`.
