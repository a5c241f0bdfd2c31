# Z5. A crane boots from a disk that lacks its release

Status: fixed

Found by a review of the manual, the tests and the journal (a model).

**How it showed.** A released crane with no list, or with `take_waiting`, ran again after a boot from a disk that lacked the release.

**Cause.** Only that disk had it.

**Fix.** [Both ends keep it.](../../decisions/both-ends-keep-a-release.md)

**Cost.** A command's answer can wait 200 ms for the console's disk.

**Test.** `a_release_holds_although_the_crane_loses_its_disk_and_both_ends_boot`, `take_waiting_undoes_no_release_of_another_console_that_the_crane_has_lost` and `in_random_histories_the_crane_obeys_only_its_last_taker`. All failed before the fix.

**Not covered.** Two faults together: both disks lose it, or a console with `take_waiting` was also out of reach for the whole time that the crane had it.
