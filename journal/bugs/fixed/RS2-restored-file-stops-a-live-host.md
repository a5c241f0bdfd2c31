# RS2. Restored file stops a live host

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** An older archive was unpacked over the output. The next run listed only `removed` for a host that had changed its centre, so the loop stopped it.

**Cause.** Any file that the plan lacked counted as a host that had gone.

**Fix.** [The ledger](../../decisions/fleet-ledger.md) says which hosts ran. A stray file with a live host's name is deleted and not listed, and a live host is always listed after any removal of its name. If the archive brought an older ledger too, the run is refused.

**Test.** `a_stray_file_of_a_live_host_is_not_listed_as_removed`.
