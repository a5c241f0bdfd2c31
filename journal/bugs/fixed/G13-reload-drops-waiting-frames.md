# G13. Reload drops waiting frames

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** A reload came while the application's host did not answer ARP. Most numbers of the old epoch got no frame, nor did its end, and a late message was not named.

**Cause.** The frames that waited went with their stream.

**Fix.** A stream that goes with frames left is kept for up to a minute, where all workers find it. A successor at the same address and `frame_id` takes over its socket and frames, so their order holds. When nothing can keep them, as at a stop, they go to the kernel behind the message that it holds.

**Cost.** A socket can outlast its stream by a minute. After a stop, the frames are lost if the host stays silent until the kernel gives up. The held message is then lost too.

**Test.** `the_frames_that_wait_for_a_host_outlast_a_reload_and_a_stop`.
