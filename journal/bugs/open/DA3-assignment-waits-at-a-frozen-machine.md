# DA3. Assignment waits at a frozen machine

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** North's machine is frozen for 3.5 s, so its kernel answers no SYN either. An assignment is given to it, and 2.3 s later another to south, which is confirmed. The first must fail with `too_old`. In the control only north's process is paused. With `--cut`, only its API's link is cut. It uses desks/rig.py, unchanged, and nftables in its own namespace.

**Cause.** Not confirmed yet.

**Fix.** An attempt was not finished.

**Test.** [Its script](../../../tests/open-bugs/desks/da3-assignment-waits-at-a-frozen-machine.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
