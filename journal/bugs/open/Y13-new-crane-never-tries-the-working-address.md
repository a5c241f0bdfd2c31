# Y13. New crane never tries the working address

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** A relay's name gains a second address, which this host cannot reach. A reload then adds a peer, and that must find the relay as the first did. In the control the name stays as it is.

**Cause.** The choice of a console, relay or address rests on evidence about something else. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y13-new-crane-never-tries-the-working-address.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
