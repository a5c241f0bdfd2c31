# CB4. One resent RTP packet broke a desk's splice

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A NACK brought a packet that was 150 behind. The player got it under a new number, and then 157 numbers never came.

**Cause.** The fix of [Y6](Y6-camera-restarts-with-the-same-ssrc.md) took any packet that is 100 behind for a restart.

**Fix.** The splice keeps its last 3,000 numbers and timestamps. A packet that fits them is no restart.

**Cost.** 24 kB for each source.

**Test.** `a_packet_that_is_sent_again_keeps_its_number_whether_it_was_lost_or_not`.
