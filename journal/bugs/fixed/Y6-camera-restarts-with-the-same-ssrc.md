# Y6. After a camera's restart, the desk's player keeps that crane's picture

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** A camera with a fixed SSRC restarted with lower numbers, and the desk then got another crane. ffmpeg showed no picture of that in 6 s.

**Cause.** The splice saw a restart only in a new SSRC. It let the numbers jump back, and every later crane went on from there.

**Fix.** It judges what the player would get. A new translation begins, with a request for a keyframe, if the number is 3,000 ahead or 100 behind (RFC 3550, A.1), if it is not ahead after 200 ms of silence,
or if the timestamp is over 90,000 ticks behind, or as far ahead of the time that has passed. A packet that was sent before the newest is only out of order.

**Cost.** A loss of 3,000 packets in a row no longer shows in the player's numbers.

**What stays open.** A second SSRC of the same payload type still passes as it is until the first has been silent for 200 ms.

**Tests.** `nothing_jumps_when_a_camera_restarts_with_the_same_source` and `packets_and_pictures_that_are_out_of_order_keep_their_places`.
