# TC8. Incidents ignore the state directory that the file names

Status: fixed

**Found by** the outside test of the upgrade (a model).

**How it showed.** With `state_directory = "volume"` they went to `NAME.state`, so a container would lose them.

**Cause.** The store used only the default directory.

**Fix.** Unless systemd gives one, it uses the first that a peer names. `hawser explain` also looks in each folder of the current one that has incidents.

**Cost.** A directory elsewhere needs `--state`.

**Test.** `incidents_are_stored_in_the_state_directory_that_the_file_names`, which failed before.
