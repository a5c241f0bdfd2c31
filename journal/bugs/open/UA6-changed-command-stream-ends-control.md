# UA6. A reload that changes a command stream can make its desk a watcher

Status: open

**Found by** a second reading of the outside test's checker (a model).

**How it shows.** `docs/desks.md` lets control end if a host's reload adds or removes a command stream. The checker, and `accounts/desks.rs`, also excuse a reload that only changes one. Without that excuse, 1 of 36 assignments in one record ended by itself. The crane stops, and the desk needs another assignment.

**Cause.** Not traced. A reload closes a changed stream and adds it again.

**Fix.** No time.

**Test.** `tests/open-bugs/run ua6` is expected to fail. Its first reload has ended control, with the cause `crane_gone`.
