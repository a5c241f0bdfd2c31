# QM10, QM11 and QM17. The account charges a crane with what no drive has missed

Status: fixed

Found by the outside test of the monitor (a model), on real processes. The account of a drive brought all three.

| how it showed | cause, from reading | fix |
| --- | --- | --- |
| After any gap of a watcher, its crane had MISSED 100% for a minute | Its port for commands had time down in the gap, and never any up | Only a port that has had a stream of the crane has a part in a gap |
| A restarted driver's desk left the fleet, and its crane stayed `unavailable` | The host went on waiting for that desk | A desk's removal ends the wait |
| A plain change of drivers raised `HawserDeadlineMissed` at the host or the new desk | What the change had cut off was reported to the new drive | A host passes on no misses of a drive's first second |

**Cost.** Misses in a drive's first second count only at the end that has them.

**Tests,** in `hawser-daemon`, in made-up time:

- QM10: `a_watchers_gap_counts_for_its_picture_and_not_for_commands_that_it_never_had`
- QM11: `a_crane_waits_for_its_restarted_driver_until_that_desk_is_removed`
- QM17: `a_new_driver_is_charged_with_its_misses_only_after_the_change` and `a_new_driver_is_not_told_of_the_commands_that_the_change_has_cut_off`. Both set the time of the change themselves, and play no hand-over.
