# VH9. A run by hand takes a file from before a revocation

Status: fixed

**Found by** the outside test of the fixes of control, tunnels and fleets (a model).

**How it showed.** The service refused an old file. The same file started with no `STATE_DIRECTORY`, or when its path was spelt with `..`.

**Cause.** The record of the last run is in one state directory, and was named by the path as it was spelt.

**Fix.** The file's directory is resolved. Each start and reload leaves a trace in `/dev/shm` that says where its record is, also a start that is refused. A start reads every such record, and that in the package's `/var/lib/hawser`.
A revocation changes the keys, so a trace can have no MAC as those of releases have. It counts if root, this user, or the file's owner or group has written it. So no stranger can keep a host from starting.

**Cost.** A small file in `/dev/shm` for each file and state directory. To insist may need the removal of two records, which the message names.

**What no run can see.** After a boot, the record of a run that has not been tried since, unless it is the package's and this user may read it. Nothing that outlasts a boot says where it is.

**Test.** `a_run_by_hand_takes_no_older_file_than_the_service_has_had` and `only_a_user_who_may_read_the_file_can_keep_it_from_starting` failed before the fix. `a_service_does_not_start_with_a_file_from_before_a_revocation` has the spelling.
