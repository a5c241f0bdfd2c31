# TC9. A stream of low priority fired critical alerts

Status: fixed

**Found by** the outside test of the upgrade (a model).

**How it showed.** An upload with no reader fired `HawserDeadlineMissed` and `HawserApplicationUnreachable`. Each fires once for a process, so that would hide the commands' misses.

**Cause.** `hawser_troubled_streams` counted every stream.

**Fix.** It leaves out the outages and misses of a stream that does not count for its connection, if the peer has a stream of an application that does. The worst 20 peers are also chosen by what they alert for.

**What was rejected.** To leave all such streams out would silence a crane that has only a tunnel, since unmarked packets are in a class of normal priority. So a class is left out only beside a stream that is in use in its own direction.

**Cost.** A peer that has only a tunnel alerts for every class, also `bulk`. An alert's list of streams may still name a minor one.

**Test.** `a_minor_stream_alerts_only_if_no_main_one_speaks_for_its_peer` and `minor_troubles_of_all_peers_do_not_crowd_out_the_one_that_alerts`, which were run only with the fix. The finder's script failed before it, and holds now.
