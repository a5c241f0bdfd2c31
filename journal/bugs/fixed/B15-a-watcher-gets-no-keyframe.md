# B15. A watcher gets no keyframe

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A controller that became a watcher got no keyframe from a distant crane.

**Cause.** The request waited for the crane's new epoch, and its deadline ran out meanwhile.

**Fix.** The queue keeps the wish, and makes the request when the epoch is open.

**Test.** `a_controller_that_becomes_a_watcher_gets_a_keyframe_from_a_slow_crane`. It failed before the fix.
