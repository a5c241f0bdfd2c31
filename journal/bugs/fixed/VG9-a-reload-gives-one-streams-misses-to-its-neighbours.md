# VG9. A reload gave one stream's misses to its neighbours

Status: fixed

Found by the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** Nobody listened for `logs`. A reload replaced `logs` and `video`, and the video, which had sent nothing, was 100% missed.

**Cause.** Every new stream counted as the successor of every stream of its direction that ended in the same reload.

**Fix.** Misses pass to another name only if the old name has gone and the other is new.

**Cost.** Streams with no misses are also remembered for a minute, for their names. If one reload renames several streams of a direction, each gets the misses of all those.

**Test.** `a_reload_passes_misses_only_to_the_same_stream_or_to_its_new_name`. The finder's script failed before the fix and holds after it. The unit tests were run only with the fix.
