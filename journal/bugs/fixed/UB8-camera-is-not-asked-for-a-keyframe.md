# UB8. A new player's request for a keyframe can miss the camera

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A player started during a short cut of the way to the crane, and the camera was never asked. Or the camera had two sources of one payload type, and only one was asked.

**Causes.** The request is one message, which nothing repeats. `Camera::note` kept one SSRC for each payload type.

**Fix.** The crane takes a loss on that stream for a request. It keeps up to eight sources of any types.

**Cost.** A lost report of the player also draws a keyframe, at most four a second. A camera's former SSRC is still asked, for 10,000 packets of its type.

**Tests.** `a_request_for_a_keyframe_that_is_lost_still_has_the_camera_asked` and `each_source_of_one_payload_type_is_asked_for_a_keyframe`.
