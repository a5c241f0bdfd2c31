# XF13. After a centre's restart, `rtpbin` ignores the camera's RTCP

Status: open

Found by the outside test against reports from the field (a model), on real processes.

**How it shows.** The player takes no further sender report.

**Cause,** from reading. RTCP comes from a new port, as in XL10.

**Fix to try.** Give the RTCP socket a `SourcePort` too. No fix has been built.

[Its script](../../../tests/open-bugs/field/xf13-after-a-restart-the-player-ignores-rtcp.py) is expected to fail.
