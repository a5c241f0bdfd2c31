# J2. A model without the first pool gives the crane to its standby

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** With `without = ["fibre"]` and 2 s between the reloads, the standby got the crane, with no warning.

**Cause.** A path's place is on the wire. All places changed, so the new crane did not hear its old controller. `Succession` did not compare paths.

**Fix.** With `takeover_after`, a run is refused if a path changes its place or none stays. One path that stays in place is not enough, since it may be cut.
The check also read only the old file's `takeover_after`. So an edit could end `takeover = false` and change keys at once; that is refused too.

That still passed an edit that dropped the middle pool and changed the next one's port. Now each console must be heard in every mix of files: by its keys, and on every path that both files have, with its pool's secrets and relays.

**Not done.** Fixed numbers for paths would change the wire. Files that are written by hand get no check.

**Cost.** Two more deployments for such an edit.

**Test.** `paths_change_their_places_only_while_no_standby_may_take_over`, and `no_path_or_pool_is_replaced_and_no_console_leaves_while_a_standby_may_take_over`.
