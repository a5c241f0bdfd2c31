# Y7. One cameras bye ends the desks player

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** Crane 1's camera stops cleanly, and so sends an RTCP BYE. The desk is then given crane 2, and its player must show that. In the control the camera is killed. It needs GStreamer and ffmpeg.

**Cause.** The switchboard knows its streams, but not the state of their connections. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y7-one-cameras-bye-ends-the-desks-player.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
