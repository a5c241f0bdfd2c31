# TC7. After a restore, the fleet's status calls newer hosts of c538f867 old

Status: fixed

**Found by** the outside test of the upgrade (a model).

**How it showed.** A backup, a revocation and a restore came before the hosts' upgrade. The status listed them as `old`, and to deploy that list let the stolen crane back.

**Cause.** Such a host reports no run, and that counted as not newer.

**Fix.** The ledger keeps a hash of each file's last 16 texts. A host with no run and none of those is named in a warning, and not listed.

**Cost.** Up to 400 bytes of ledger for each host. A host that was out of date before the ledger began is not listed either. A backup from before the ledger still cannot tell.

**Test.** `the_status_does_not_call_a_file_old_that_the_output_has_never_had`, which failed before.
