# DA1. Tunnel with two networks uses the wrong source

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** The centre's tunnel has an address in each of two networks, and the crane is in the second. A program at the centre must reach it. In the control the crane's network comes first in `addresses`. It uses field/rig.py, unchanged.

**Cause.** Not confirmed yet.

**Fix.** An attempt was not finished.

**Test.** [Its script](../../../tests/open-bugs/field/da1-tunnel-with-two-networks-uses-the-wrong-source.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
