# RA2. Upload pauses its own cranes video

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** Crane 3 has an upload of low priority that is too much for the centre's thread. Its video must not be paused for it (P11, P32, P112). With --control the same upload belongs to a seventh crane.

**Cause.** A runaway connection is barred as a whole, and not from its lowest priority. That is from reading.

**Fix, in part.** If streams of low priority are over half of a lagging connection, only they are paused. So the video is no longer paused, and `an_upload_that_lags_does_not_take_its_own_video_with_it` shows that.
But it shares the connection's slice with each new try of the upload. It missed 8% in one run, and over 10% in another.

A paused stream's rate was also taken from its reported losses, which a long deadline delays, so it was tried every 0.6 s. It is now taken from its marks. The video then missed 3.0 and 4.5%, against 5.2% in one run before any of these changes.
That is under the script's limit, but it is not whole.

Since a deferred connection's packets [stay in order](D1-deferred-connection-never-catches-up.md#false-losses-at-a-busy-receiver), the video missed nothing in four runs, and 0.2% in a fifth. The old build was not played beside them.

**Left.** The video still waits in one queue with each try of the upload, and the script's paths have no delay. There was no time for a queue for each priority.

**Test.** [Its script](../../../tests/open-bugs/stress/ra2-upload-pauses-its-own-cranes-video.py) held in those five runs, since it allows 10%. [The README](../../../README.md#known-issues) lists it.
