# G1. Old tcp write after a move

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** A crane is handed to another host by a higher `generation`, and later back (docs/operations.md, "Hand a crane over"). While south has the crane, a program at north writes to the PLC on its old TCP connection in the tunnel, and closes it. That write must never reach the PLC. With --control, the same two hand-overs are made with `hawser take`.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/connectors/g1-old-tcp-write-after-a-move.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
