# QL16. An old count made a desk report losses that never happened

Status: fixed

Found by the outside test of clients (a model), on real processes. KL8's fix brought it.

**How it showed.** A crane ran as a service, by hand, and as a service again. A recorder was told of 500 more losses.

**Cause.** The desk took all of a run that it had not seen last as sent since then.

**Fix.** It does so only for a run that has had no break.

**Cost.** After such a change, what the crane sends before the desk's next epoch has numbers only if its host tells them.

**Test.** `an_old_run_that_goes_on_has_lost_nothing`. The finder's script failed before, and holds.
