# I3. A reload at the console drops a release that has not arrived

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A crane with no list was released in an outage, and a path's `rate` was reloaded. The console then drove it with no take.

**Cause.** A new connection inherited a release only with a list, under the same id, within 10 s, and if no take was under way.

**Fix.** `runtime/releases.rs` keeps it for every crane, with no time limit while it is unconfirmed. A crane is the same if two of its name, id and key are.

**What stays open.** A reload that changes two of those makes another crane. The end of the process still loses the release (Z3).

**Test.** `a_release_of_a_crane_with_no_list_is_repeated_after_any_reload_of_its_console`.
