# VI8. A desk of c538f867 said `link_up` while its crane was away

Status: fixed

Found by the outside test of the fixes (a model).

**How it showed.** Another host took the crane. The old desk got `link_down`, an epoch, `link_up`, and nothing more: 12 of 12.

**Cause.** Since TA6's fix an Upstream frame followed the Open. The old receiver then saw no change of the link, while the old desk adds a `link_up` at each epoch.

**Fix.** The frame stands before the Open. An old receiver ignores it there, takes the link as up, and reports the next frame as a change. A new one takes in the Open first.
To send it only with Marks would have delayed the truth by a round trip for new receivers too.

**Cost.** An old desk has its brief `link_up` (TA6), as at an old host.

**Test.** `the_upstream_frame_stands_before_its_open` fails with the fix taken out. In the finder's script, with the real c538f867, `link_down` follows 6 of 6 times.
