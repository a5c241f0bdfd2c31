# Z1. With no way back, unchecked deliveries are not named

Status: fixed

**Found by** a review of the manual, the tests and the journal (a model).

**How it showed.** As [CL4](../limits/N18-N20-two-clocks-cannot-show-every-pause.md): with no way back, nothing told an application that its messages were unchecked.

**Fix.** [The checked mark](../../decisions/checked-marks.md). Frames have it only with `checked = true`. Without that, a gateway's log names the first unchecked number after 2 s.

**Test.** `by_default_a_stalled_check_is_in_the_log_and_no_frame_is_of_a_new_kind`, and its neighbours.
