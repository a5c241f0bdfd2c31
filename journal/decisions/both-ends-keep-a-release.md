# Both ends keep a release, and the last command counts

## The problem

A crane merged five records by three rules. One kept a release whatever its term, and dropped the second file's generations. The trace went by the file's path, so a copy of the file missed it.
The locks were in directories that a service and a run by hand do not share. And only the crane's disk had a release, so one lost disk let a crane with no list run again.

## The decision

**One rule** (`runtime/state/merge.rs`): the latest term wins, a stop wins within a term, and no generation falls. It is safe only if a saved term is that of a command.
So a crane with no list no longer saves the term in which it has started by itself. Otherwise a run that had never seen a release would outrank it.
The file of the id may be another crane's, so it ends no release, unless 0.2 has written a take there.

**The console keeps the release,** in a trace and a file of its own. So does any console that hears of one and would get the crane by itself. Each end then fills the other's lost disk.

| after a start, a console with a confirmed release | why not |
| --- | --- |
| gives it again at once | a restored disk, or a take under an older version, then releases a crane that works |
| sends a new intent with the release's term | it needs new cranes, and gives no more than the next |
| **stands by, and gives it again unless the crane's term is later** | chosen. A standby never gets a crane that nobody has |

To make every crane wait for a take after a boot would need no console. But a crane that was never released must start by itself.

**One lock for the host,** on a range of one file in `/dev/shm`, and [of that directory](../bugs/fixed/LD5-crane-starts-without-its-lock.md). Any user can lock that too, and must not keep a crane from starting.

| the holder proves that it has the key by | why not |
| --- | --- |
| a secret name or offset | `ls` and `/proc/locks` show it |
| an answer at a socket | a paused process does not answer |
| **the range's length, which is a MAC of its process id** | chosen. The kernel reports both. A stranger would need the id of a process that has run the crane |

These options were weighed on paper. Only the chosen ones were built.

## What failed

- A console with `take_waiting` at first took its own accepted offer for a release, since it knows no controller until the session is confirmed. It then never got its crane. Four existing tests showed that.
- Traces by key make runs with equal keys meet. The lab's keys came from its seed alone, so each run now adds a number.

## What it costs

A command's answer waits up to 200 ms for the console's disk, if it changes a release. Up to 32 threads write, where each file had its own. One thread reads up to 256 saved files a second, to find a backup that was unpacked.

## What it does not cover

Two faults: both disks lose a release, or the crane's does while a console with `take_waiting` has not heard of it. A crane with no list that boots from a backup with a release needs a take, since a disk may forbid.

## A release that is not confirmed

At first that was given again whatever the crane's term, which undid later takes ([VB10](../bugs/fixed/VB10-old-unconfirmed-release-undoes-a-take.md)). We had thought that the console could not know the crane's last term.
But it gets control only by accepting an offer, and each offer names its term. So both kinds of release have one rule, which [the crane now applies](order-of-commands.md#one-owner-at-each-end).
