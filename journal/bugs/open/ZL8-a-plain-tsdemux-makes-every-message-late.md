# ZL8. A `tsdemux` player with no `queue` has nearly every message late

Status: open

Found by the outside test of the gateways' fixes (a model). It is a regression, and a cost of XL2's fix.

**How it shows.** With no loss, 299 of 300 pictures are shown. But 1,033 of 1,053 buffers get `hawser-late`, and the sender counts those as `lost`.

**Cause.** A sink that synchronises holds the source's thread, and `is_late` no longer forgives that time.

**Left.** These buffers do leave the source after their time, and `what_leaves_late_before_an_element_that_makes_timestamps_later_is_named` demands a report of just that. The source sees the same from a demuxer as from that test's element: a sink that holds its thread for a later timestamp.
So to forgive it would fail that test, and would bring back XL2's silently late buffers. No code was tried.
