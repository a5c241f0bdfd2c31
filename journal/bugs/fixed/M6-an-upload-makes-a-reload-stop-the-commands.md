# M6. An upload makes a reload stop the commands

Status: fixed

**Found by** the outside test of a whole port's record (a model).

**How it showed.** A reload that changed a peer's `keep_alive` stopped its commands for 1.2 s, if an upload had messages waiting. With a light upload it was 0.25 s.

**Cause.** All of a peer's streams closed at once, and the new connection began only when the slowest had gone.

**Fix.** If a peer only reconnects and drops no key, its urgent streams that are unchanged run on until the others have closed. `PeerSettings::verdict` says whether a peer is kept, adjusted, reconnected or replaced, for the reload and for the tunnel.

**What failed.** To leave the upload its whole second, and close the commands after 0.7 s, still cost them 0.53 s.

**Cost.** Such an upload has 0.7 s for its backlog, in place of 1 s. The rest is lost by number. A stop still closes all streams at once.

**Test.** `a_peer_that_reconnects_ends_its_upload_before_its_commands`.

**Beside it.** A failed reload could be in force. The service started two threads after the change, and now does so before; that has no test. The library kept whatever it had changed, and the new file's warnings.
It now tries new ports first, and goes back after any other error: `a_librarys_reload_that_asks_for_a_port_in_use_changes_nothing`.
