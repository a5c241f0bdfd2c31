# VH5. A start refuses another machine's current file

Status: open

**Found by** the outside test of the fixes of control, tunnels and fleets (a model).

**How it shows.** A spare gets the file of a dead host, which an earlier run wrote than its own. It does not start until its record is removed. The fix of RS1 caused it.

**Cause.** A file names the run that last changed it, and not its machine.

**Fix.** Only the message is mended. A record for each machine's name was dropped on paper: a host that was renamed would take its old copy, and so undo a revocation, which is worse.

**Test.** Its script is expected to fail.
