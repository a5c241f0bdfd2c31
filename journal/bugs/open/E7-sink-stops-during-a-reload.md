# E7. Sink stops during a reload

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A `hawsersink` on a ring stops while a reload removes another, dead peer. Its epoch must end cleanly. --control: it stops after the reload.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e7-sink-stops-during-a-reload.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
