# Y6. Desk keeps old crane after camera restart

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** Crane 1's camera has a fixed SSRC, and restarts with lower sequence numbers. The desk is then given crane 2, and its player must show that. In the control the camera comes back with another SSRC. It needs GStreamer and ffmpeg.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/field/y6-desk-keeps-old-crane-after-camera-restart.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
