# OC10. An important crane's video stayed paused while uploads ran

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** On an overloaded thread, a video that was 4% of the load missed 95 to 100%, while its neighbours' uploads of low priority ran.

**Cause.** A peer with 2.5 times the median rate that has lagged is on trial, and stands behind all others. Its trial lasts while it is paused.

**Fix.** Streams on trial go last only if together they are over a quarter of what runs. Smaller ones cannot displace much.

**Cost.** Such a stream can pause a quarter of the load when it returns, in the usual order.

**Test.** `a_video_that_lagged_returns_before_uploads_if_it_is_a_small_part_of_the_load`.
