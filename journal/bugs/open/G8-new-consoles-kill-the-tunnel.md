# G8. New consoles kill the tunnel

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** One reload removes north from a crane's `consoles`, and adds south under the next number. South then takes the crane. South must reach the crane through the tunnel. With --control, one reload adds south and a second removes north.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/connectors/g8-new-consoles-kill-the-tunnel.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
