# G13. Reload drops waiting frames

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** A framed stream goes to an application on another host, which does not answer ARP for 1.5 s. A reload changes the stream meanwhile. The old epoch ends cleanly, so its frames must cover every number, and name the message that arrives late. With --control there is no reload.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g13-reload-drops-waiting-frames.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
