# VD6. A resent RTP packet broke a desk's splice, after 200 ms of silence

Status: fixed

Found by the outside test of the fixes of control (a model).

**How it showed.** A camera of two pictures a second resent packet 105. The player got it as 120, and 14 numbers then never came.

**Cause.** After a silence, any number that was not ahead counted as a restart of the camera.

**Fix.** A packet with the timestamp that belongs to its number is a resent one then too, unless it is over a second behind, or is the camera's first and from an earlier picture.

**Cost.** A camera that restarts with fixed offsets within a second, and whose first packet is lost, shows nothing new for up to that second.

**Test.** `after_a_silence_a_packet_that_is_sent_again_is_told_from_a_restart_with_fixed_offsets`. It failed before the fix.
