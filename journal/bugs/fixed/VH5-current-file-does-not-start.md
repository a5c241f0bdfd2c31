# VH5. A start refuses another machine's current file

Status: fixed

**Found by** the outside test of the fixes of control, tunnels and fleets (a model).

**How it shows.** A spare gets the file of a dead host, which an earlier run wrote than its own. It does not start until its record is removed. The fix of RS1 caused it.

**Cause.** A file names the run that last changed it, and not its machine.

**Fix.** The line of the run also names the file, and has a hash of what machines of its kind had to refuse by then. A start takes an earlier run's file if it is another machine's, from the same history, and has the same hash.
Since RS1's fix rewrites all the centres' hosts when a key is retired, their current files always pass. A reload is as strict as before.

**What failed.** A record for each machine's name was dropped on paper: a host that was renamed would take its old copy, and so undo a revocation.

**Cost.** A renamed host can start with a copy under its old name, if nothing has been retired since. It cannot tell that from being a spare. Builds between c538f867 and this fix take the longer line for an older file's; no release does.

**What is still refused.** A crane's, a desk's or a relay's file from before a retirement that the spare knows of, since it could be the stolen machine's. So is a file of c538f867, which could be the spare's own. The message says how to insist.

**Test.** `a_spare_starts_with_another_hosts_file_unless_that_lacks_a_revocation`, which failed before the fix, and `an_earlier_file_starts_only_if_it_is_another_machines_and_lacks_no_retirement`.
