# G7. Rtp payload types below 96

Status: fixed

Found by the outside test of connectors (a model).

**How it showed.** With the payload type 80, the end of each picture went to the player's RTCP port.

**Cause.** The types 64 to 95 with the marker bit were taken for RTCP.

**Fix.** In a camera's stream only the reserved types 72 to 76 are. Other RTCP at its second port gets an empty report in front.

**What failed.** That alone did not help: ffmpeg itself sends those packets to the second port. They are now known there by their payload type and SSRC, or by lengths that do not fit.

**Cost.** RTCP that a camera sends to its first port with no report in front now goes to the player's first port.

**Test.** `the_end_of_a_picture_is_rtp_with_any_payload_type_and_lone_feedback_is_rtcp`. It failed before the fix.
