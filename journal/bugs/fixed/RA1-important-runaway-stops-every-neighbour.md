# RA1. An important runaway crane stops every neighbour

Status: fixed

Found by the outside test of the core (a model). It was a regression since c538f867.

**How it showed.** One crane with `importance = 1` sent more than the centre's thread could take, and no crane's video stayed whole.

**Cause.** A connection that lagged was barred for only one window. In the next its paused stream was first in the order again, so it always ran, and displaced all others.

**Fix.** It is *on trial* while it is paused and for 1.6 s after. Its streams then go behind those of all other connections, but for those of high priority.

**Cost.** Its importance does not count in that time.

**Test.** `a_connection_that_lagged_displaces_no_stream_of_less_importance_or_priority`, which fails without the new tier. The finder's script held once.
