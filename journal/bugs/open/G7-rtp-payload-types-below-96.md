# G7. Rtp payload types below 96

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** ffmpeg sends H.264 with the payload type 80 through gateways with `rtp = true`. RFC 3551 lets a session use 77 to 95. Each RTP packet must reach the player's RTP port, or be a numbered loss. With --control the payload type is 96.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g7-rtp-payload-types-below-96.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
