# VD6. A resent RTP packet still breaks a desk's splice, after 200 ms of silence

Status: open

Found by the outside test of the fixes of control (a model). The cause is from reading, and the fix is only proposed.

`field`

- **Script.** `vd6-resent-packet-of-a-slow-camera-is-renumbered.py`
- **Promise.** That of CB4, which is listed as fixed: a resent packet keeps its number.
- **Shows.** A camera of two pictures a second resends packet 105, 250 ms after its picture. The player gets it as 120, and 14 numbers then never come. 2 of 2. After 100 ms it holds.
- **Cause.** `adapters/udp/rtp/splice.rs`, `is_break` (704d791e): `fits_earlier` is asked only if `silence < RESTART_AFTER`, and the packet is 100 behind.
- **Fix.** Ask it for any packet that is behind. After a silence, tell a restart with fixed offsets by the packets that follow.
- **c538f867** holds, so this is a regression, probably from the fix of Y6.

**Test.** [Its script](../../../tests/open-bugs/field/vd6-resent-packet-of-a-slow-camera-is-renumbered.py) is expected to fail.
