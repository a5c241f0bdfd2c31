# KD5. A host's restart ends a drive whose crane never left its file

Status: fixed

Found by the outside test of compare-and-set (a model), on real processes. No release has it.

**How it showed.** A host ran by hand, then as a service with one more crane, and then by hand again. Or two hosts had their files at one path, and shared `/dev/shm`. A restart ended their drives.

**Cause.** The last fix of [XO12](XO12-drive-returns-with-its-crane.md) trusted any saved list of cranes under that path, and counted a crane that it lacked as added.

**Fix.** The list names the line of runs that have written it, and a desk believes it only if that line has served it. Its name has the host's key too.

**Cost.** None.

**Test.** `a_host_that_recalls_another_runs_file_ends_no_drive`.
