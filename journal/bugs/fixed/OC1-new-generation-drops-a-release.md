# OC1. A higher `generation` dropped a release that was not confirmed

Status: fixed

**Found by** the third outside test of the operator's tools (a model).

**How it showed.** A crane that was off was released. Its host got `generation = 1`, and the crane then obeyed it with no take.

**Cause.** The generation is part of the names of a console's file and traces, since it stands for a new host.

**Fix.** A console with no record takes the release of its nearest lower generation, of the last 16. One with no term counts only from the generation just below.

**Left.** A start with a crane's key replaced in one step loses such a release too: the record then seems to be of another crane with that id.

**Test.** `a_console_keeps_its_release_when_its_generation_is_raised`, which failed before.
