# XF13. After a centre's restart, `rtpbin` ignored the camera's RTCP

Status: fixed

Found by the outside test against reports from the field (a model). It shares its cause, fix, cost and test with [XL10](XL10-rtcp-comes-from-a-new-port.md).
