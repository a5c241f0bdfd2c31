# TA2. A host's reload that changed a crane's peer took the crane from its desks

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** After a new `rate` or `keep_alive`, controller and recorder had no crane until they were assigned again.

**Cause.** The reload removes the peer and adds it again. The board took a crane with no streams for one that had left the file.

**Fix.** The board judges that only when the reload is over, with its rollback if it fails. The controller becomes a watcher at once. A name that comes back with another number is another crane.

**Test.** `a_crane_keeps_its_watchers_through_a_reload_for_as_long_as_it_is_in_the_file`. It failed before the fix.

**Limit.** A desk whose own connection the reload starts anew still loses its crane: a ticket is good only in the session that brought it. The test first had its watcher in the changed pool, and showed that.
