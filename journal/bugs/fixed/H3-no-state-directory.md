# H3. Without a `state_directory`, a restart undoes confirmed commands

Status: fixed

**How it showed.** Outside the package's units nothing was saved. After a restart an old console drove the crane, or a standby took over a released one.

**The cause.** There was no default.

**The fix.** After `state_directory` and `$STATE_DIRECTORY` comes `NAME.state` beside the file. A crane with a list that has no good file and cannot make one does not start. In the library, several consoles with no directory are an error.
The container has `/var/lib/hawser`. A crane that knows nothing no longer confirms a release: see [H2](H2-old-or-empty-disk.md).

**The tests.** `a_crane_saves_its_controller_beside_its_file_by_default`, which fails with the old program, `a_crane_with_several_consoles_and_nowhere_to_save_does_not_start`, and the test of the container.

**The first cases** (`cases.py H3`) pass.

**The cost.** A crane that is run by hand from a directory where it cannot write needs a `state_directory`. So does a program that builds a crane with several consoles.

**A fault that this fix brought in.** A lab gives its endpoints their files as `/dev/stdin`, so all labs on a machine shared `/dev/stdin.state`. After one lab with a hand-over, later labs did not come up, and five tests failed.
Each of a lab's services now has a temporary directory of its own, which is removed at the end. A lab that is killed after a hand-over leaves it behind. The test is the last check of files in
`hosts_with_every_role_hand_cranes_over_and_record_a_stall_where_it_happened`, which failed before.

## The attack

A separate review covered the fix and its tests, and ran those again, but played no new case. The C and Python tests only gained a state directory, and are as strict as before. A second process with the same directory is in [H2](H2-old-or-empty-disk.md#the-attack).

**A third review** found that only the lab was mended. A user's crane still took `/dev/stdin.state`, and `state_directory = "state"` meant `/dev/state`. Now a file has a directory beside it only if it is a regular file,
and is not named through `/dev` or `/proc`, since `/dev/stdin` may lead to a regular file. With such a name, relative names start from the working directory. This is decided when the file is read, so a file that is removed later changes nothing.
Test: `a_crane_whose_file_is_a_pipe_or_a_descriptor_has_no_directory_beside_it`, which failed before. The cost: such a crane with several consoles does not start without a `state_directory`, and any other such end saves nothing without one. The lab's changed test only gained an assertion.

**A fourth review** read that change and its test, and found no fault. A file in `/dev/shm` keeps its directory. A link of the user's own to `/dev/stdin` counts as a file if a regular file is behind it, and then has its state beside the link. Nothing was run.
