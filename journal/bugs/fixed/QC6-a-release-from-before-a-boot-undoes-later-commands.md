# QC6. A dated release from before a host's boot undoes a later take and assignment

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** A release got no answer, since its host died. The host booted, took the crane and assigned the desk. The client retried with the same `listed_at`, as the manual says, and stopped that drive.

**Cause.** `listed_at` is the uptime, so the old one lay in the future. Such a release counted as one with no date.

**Fix.** It is refused with 428, as a take is. A release with a new date, or with none, still acts.

**Cost.** A client that gives one host's date to another may now be refused.

**What remains.** A date of the last boot passes for one of this boot, once the machine has been up as long again. That needs a retry that late, or two boots in a row.

**Test.** `a_release_with_a_date_from_before_its_hosts_boot_changes_nothing`, which failed before.
