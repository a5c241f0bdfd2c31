# G15. Reload loses replies uncounted

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** Twenty two-way clients have asked a slow server. A reload of the forwarding end changes the entry, and then the server answers. Each reply must arrive, be a numbered loss, or be counted as `refused`. With --control the end of the clients restarts instead.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g15-reload-loses-replies-uncounted.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
