# VC5. Frames of a stopped stream reached a bare application

Status: fixed

**Found by** the outside test of the fixes (a model). No release had it.

**How it showed.** A reload turned `framed` off while the application's host was away. The new program got four old frames as messages.

**Cause.** The fix of G13 keeps such frames for a minute, and only a framed successor took them.

**Fix.** A bare stream that starts drops the frames that are kept for its address. One datagram that the kernel already holds cannot be taken back.

**Cost.** None.

**Test.** `the_frames_of_a_stream_that_has_gone_reach_no_reader_of_bare_messages`.
