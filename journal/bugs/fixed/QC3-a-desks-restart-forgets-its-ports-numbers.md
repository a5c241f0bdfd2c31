# QC3. A desk's restart forgot what its ports had numbered

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** After SIGTERM, two numbers of the last epoch never came. After a takeover and a restart, 395 came twice.

**Cause.** A port's ends were only in memory. The next run went by each stream's own, which may be ahead of them or behind.

**Fix.** A port notes its last 16 ends.

**Cost.** Up to 16 notes for each port.

**Test.** `the_next_run_goes_on_where_the_port_has_stopped`, which uses the new notes and so could not be run before. The finder's script failed before, and holds in both forms.
