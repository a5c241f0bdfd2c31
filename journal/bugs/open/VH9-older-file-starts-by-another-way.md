# VH9. A run by hand takes a file from before a revocation

Status: open

**Found by** the outside test of the fixes of control, tunnels and fleets (a model).

**How it showed.** The service refused an old file. The same file started with no `STATE_DIRECTORY`, or when its path was spelt with `..`.

**Cause.** The record of the last run is in one state directory, and was named by the path as it was spelt.

**Fix of a part.** The file's directory is resolved. `a_service_does_not_start_with_a_file_from_before_a_revocation` has that.

**Still open.** A run with another state directory. A trace in `/dev/shm`, as releases have, was not tried. Its script is expected to fail.
