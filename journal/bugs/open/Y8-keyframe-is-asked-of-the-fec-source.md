# Y8. Keyframe is asked of the fec source

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** A camera follows each picture with a packet of FEC, under its own SSRC and payload type. At each new epoch its video must be asked for a keyframe. In the control it sends no FEC.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y8-keyframe-is-asked-of-the-fec-source.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
