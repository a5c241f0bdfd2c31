# UA6. A reload that changes a command stream can make its desk a watcher

Status: fixed

**Found by** a second reading of the outside test's checker (a model).

**How it shows.** `docs/desks.md` lets control end if a host's reload adds or removes a command stream. The checker, and `accounts/desks.rs`, also excuse a reload that only changes one. Without that excuse, 1 of 36 assignments in one record ended by itself. The crane stops, and the desk needs another assignment.

**Cause.** A reload closes a changed stream and adds it again, and a stream that left was taken for the crane's leaving.

**Fix.** To end control there is safe, so the manual says so, and the cause is `reloaded`.

**Test.** `a_reload_that_changes_a_command_stream_is_named_as_the_end_of_control`. `accounts/desks.rs` demands that cause.
