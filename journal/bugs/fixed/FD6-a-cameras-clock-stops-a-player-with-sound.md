# FD6. A camera's clock stops a player with sound

Status: fixed

Found by an outside test of 0.3.0 (a model), on real processes.

**How it showed.** A desk changed to a crane whose camera's clock was 30 s behind. ffmpeg, with video and sound, showed no picture from 5 s after the change.

**Cause.** The desk rewrote the timestamp in a sender report, but not its wall clock, by which a player lines its streams up.

**Fix.** A camera's first report fixes an offset to the desk's clock, which holds until it strays by a second. Receiver reports are moved back, so the camera still has its round trip.
Each stream finds its own offset. Two streams of one camera then differ by how long their first reports took to reach the crane's gateway.

**Test.** `the_reports_of_all_cameras_have_the_desks_clock…`, which was written with the fix. With real ffmpeg, the last 4 s had 0 of 120 pictures before, and 120 after.
