# YO15. A watcher's path hides the crane's cut in the timeline

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A watcher lost its path `a`. The crane's own loss of `a` got no line, and the timeline ended with `a up`.

**Cause.** The timeline kept one state for each name of a path.

**Fix.** It keeps one for each kind of connection and each desk, and the line says which. Another machine's word counts as the same change only within 2 s, so no standby's path hides the crane's either.

**Cost.** An end that notices a change over 2 s after the other gets a line of its own.

**Test.** `no_machines_path_hides_anothers_of_that_name`.
