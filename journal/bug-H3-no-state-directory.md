# H3. Without a `state_directory`, a restart undoes confirmed commands

Status: fixed

**How it showed.** Outside the package's units nothing was saved. After a restart an old console drove the crane, or a standby took over a released one.

**The cause.** There was no default.

**The fix.** After `state_directory` and `$STATE_DIRECTORY` comes `NAME.state` beside the file. A crane with a list that has no good file and cannot make one does not start. In the library, several consoles with no directory are an error.
The container has `/var/lib/hawser`. A crane that knows nothing no longer confirms a release: see [H2](bug-H2-old-or-empty-disk.md).

**The tests.** `a_crane_saves_its_controller_beside_its_file_by_default`, which fails with the old program, `a_crane_with_several_consoles_and_nowhere_to_save_does_not_start`, and the test of the container.

**The first cases** (`cases.py H3`) pass.

**The cost.** A crane that is run by hand from a directory where it cannot write needs a `state_directory`. So does a program that builds a crane with several consoles.
