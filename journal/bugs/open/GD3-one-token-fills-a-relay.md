# GD3. One token fills a relay

Status: open

**Found by** the outside test of guards (a model).

**The case that fails.** A relay has room for 100 Mbit/s. One customer has a token for 20 Mbit/s, and lists five paths with it. A second customer, with 20 Mbit/s too, must still be carried. In the control, the first lists one path.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/guards/gd3-one-token-fills-a-relay.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
