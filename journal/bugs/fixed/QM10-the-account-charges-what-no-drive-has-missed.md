# QM10, QM11 and QM17. The account charges a crane with what no drive has missed

Status: fixed

Found by the outside test of the monitor (a model), on real processes. The account of a drive brought all three.

| how it showed | cause, from reading | fix |
| --- | --- | --- |
| After any gap of a watcher, its crane had MISSED 100% for a minute | Its port for commands had time down in the gap, and never any up | Only a port that has had a stream of the crane has a part in a gap |
| A restarted driver's desk left the fleet, and its crane stayed `unavailable` | The host went on waiting for that desk | A desk's removal ends the wait |
| A plain change of drivers raised `HawserDeadlineMissed` at the host or the new desk | What the change had cut off was reported to the new drive | A host passes on no misses of a drive's first second |

**Cost.** Misses in a drive's first second count only at the end that has them.

**Test.** None yet but the finder's scripts.
