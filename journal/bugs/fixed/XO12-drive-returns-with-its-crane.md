# XO12. A crane that has left its host's file is driven again when it is put back

Status: fixed

Found by the outside test of operations (a model), on real processes.

**How it showed.** A host restarted without a crane, and a reload put it back ten seconds later. Its old desk drove it, with no command.

**Cause.** Only a process that had served the desk could end the grant, and it forgot that when the crane came back.

**Fix.** The desk remembers the last host that has served it, by name, and the crane's *stay* in that host's file. A host says when it lacks the crane, and gives a crane that an edit adds a new stay. It keeps the cranes of its last file in memory, so that also holds if one restart leaves the crane out and the next puts it back. The desk drops its grant if that host says either, or leaves the desk's file.

A limit of time was rejected: a drive must outlast a cut of any length.

**Cost.** Two fields in the notes, and a small file in each host's memory. A desk that waits for its crane loses it when its last host leaves its file or gets another name there.

**What remains.** Only the host knows of its edit. If the desk does not hear it until its machine has booted with the crane, or a standby has taken the crane over, that looks like any cut and the drive goes on. So it does if a dead host stays in the desk's file while its crane joins another. To end those, the crane must hear of the edit.
It cannot after a restart: the old process has not seen the new file, and the new one has no key for that crane. So the desk, the crane and the standby get the same packets as in a cut, which a drive must outlast. A reload could tell a crane that it still reaches, which was not built. A boot *before* the edit is [KD14](KD14-a-drive-returns-with-its-crane-after-a-boot.md).

**Tests.** `a_drive_whose_crane_has_left_its_hosts_file_does_not_come_back_with_that` and `a_desk_waits_for_no_crane_of_a_host_that_has_left_its_file`, and on real processes `a_crane_that_a_restart_has_left_out_has_no_desks_when_it_is_put_back` and `a_crane_that_one_restart_has_left_out_and_the_next_has_put_back_has_no_desks`.
