# Y4. Take fails when one address is cut

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** A console's name has an address on each of two links, and one link is cut. `hawser take --host NAME` must succeed or fail within 3 s, and should succeed, since the console and the crane are in reach. Each link is cut in turn. In the control none is.

**Cause.** The choice of a console, relay or address rests on evidence about something else. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y4-take-fails-when-one-address-is-cut.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
