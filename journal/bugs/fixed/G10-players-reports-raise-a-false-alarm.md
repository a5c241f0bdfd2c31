# G10. Players reports raise a false alarm

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** 24 of 24 reports of a player were called lost, and the crane was shown as 100% missed.

**Cause.** A camera that had sent no RTCP had no address, and that counted as a failed send. The RTCP stream counted for the whole connection.

**Fix.** Such a camera is taken to read none, which is no loss. An `.rtcp` stream has no part in the seconds and incidents.

**Test.** `rtcp_a_desk_with_no_crane_and_a_renewed_epoch_are_no_outage`, and `a_report_for_a_camera_that_sends_no_rtcp_is_no_loss`.
