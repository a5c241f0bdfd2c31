# G10. Players reports raise a false alarm

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** A camera sends RTP but no RTCP, as a plain `udpsink` does. The player sends its reports to its `rtcp_gateway`. Nothing is wrong. So no message may be called lost, and the crane may have no `deadline missed` and no incident. With --control the camera sends RTCP too.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g10-players-reports-raise-a-false-alarm.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
