# G2. Starting application loses silently

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** An application starts while an unframed stream runs, at the brief's 2,000 messages a second, on loopback. It opens its socket, with the usual buffer of 208 KiB, and needs 0.3 s before its first read. Each message must be read, or be in a `lost` line. It starts eight times. With --control it keeps one socket, and only stalls for as long.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/connectors/g2-starting-application-loses-silently.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
