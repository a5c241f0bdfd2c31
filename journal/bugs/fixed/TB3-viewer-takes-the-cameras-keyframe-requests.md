# TB3. A second viewer takes the camera's requests for keyframes

Status: fixed

**Found by** the fourth outside test of clients and connectors (a model).

**How it showed.** A screen in the cab reported to a camera's group. In three new epochs the screen was asked for a keyframe, and the camera never.

**Cause.** Any RTCP told the gateway where the camera is.

**Fix.** Once it knows a source, only a sender report or that source's RTCP does. It cost nothing.

**Test.** `a_player_that_replaces_another_has_the_camera_asked_from_the_address_that_it_calls`, which failed before the fixes of TB3, TB4 and TB6.
