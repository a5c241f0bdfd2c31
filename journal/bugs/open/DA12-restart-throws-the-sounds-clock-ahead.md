# DA12. Restart throws the sounds clock ahead

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** A desk has had a crane's sound (8 kHz, 50 packets a second) for 6 s, and restarts. The timestamps must go on with the time that has passed. In the control the stream's clock is 90 kHz.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/da12-restart-throws-the-sounds-clock-ahead.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
