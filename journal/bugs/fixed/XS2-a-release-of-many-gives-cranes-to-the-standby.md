# XS2. A release of many cranes gives them to the standby

Status: fixed

Found by the outside test of limits (a model), on real processes. 0.3.0 has it too.

**How it showed.** After `hawser release --all` at a host of 1,333 cranes on half a core, up to 727 obeyed the standby, and their desks drove on.

**Cause.** A worker started all releases in one call, and saved each at once. Nothing left meanwhile, so the cranes saw a silent controller.

**Fix.** A worker starts 64 commands between two turns, and saves no release then. The saves follow each turn, for half as long as it took. An outcome waits for its save, and so does a peer's removal.
A release of many is a rush from its start, which paces the handshakes that confirm it. A library's take of many had no bound either, and now has the command's batches.

**Cost.** A console that dies just after it has sent a Release may not know of it. Its caller has had no answer then. A library's take of many cranes that are off is as slow as the command's ([Z39](../open/Z39-dead-cranes-slow-a-take-of-many.md)).

**Measured** in test builds on four cores. Of 600 cranes on half a core, 18 moved in the second of two releases before. Afterwards none moved or failed in three, of 1.3 to 1.6 s each.
In one release of 1,333 on 0.57 of a core none moved, but 208 were obeyed and not confirmed in time, so the command failed for those. The `take --all` after it failed too, and was not traced.

**Tests.** `a_release_is_saved_after_its_frame_has_had_a_turn…` and `a_programs_take_of_many_cranes_has_only_some_under_way_at_a_time` failed before. `saves_lengthen_a_turn_by_half…` bounds the slices in virtual time.
