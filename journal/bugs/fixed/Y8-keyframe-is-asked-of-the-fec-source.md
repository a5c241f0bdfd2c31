# Y8. Keyframe is asked of the fec source

Status: fixed

Found by the outside test of field conditions (a model).

**How it showed.** The request for a keyframe named the camera's FEC source.

**Cause.** It named the SSRC of the last packet.

**Fix.** The last source of each payload type is asked, up to eight.

**Test.** `a_cameras_video_is_asked_for_a_keyframe_although_its_fec_came_last`. It failed before the fix.
