# OC1. A higher `generation` dropped a release that was not confirmed

Status: fixed

**Found by** the third outside test of the operator's tools (a model).

**How it showed.** A crane that was off was released. Its host got `generation = 1`, and the crane then obeyed it with no take.

**Cause.** The generation is part of the names of a console's file and traces, since it stands for a new host.

**Fix.** A console with no record takes the release of its nearest lower generation, of the last 16. One with no term counts only from the generation just below.

**A crane's key that is replaced in one step** lost such a release too, since the record seemed to be of another crane with that id. The record now has a hash of the peer's name, and its release holds while name and id stay, as at a reload.

**Tests.** `a_console_keeps_its_release_when_its_generation_is_raised` and `a_console_keeps_its_release_when_the_cranes_key_is_replaced_unless_the_name_changes_too`. Both failed before.
