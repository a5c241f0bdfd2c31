# E8. Stop waits for a sink

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A `hawsersink` on a ring stops while its peer is dead. The service then gets SIGTERM, and must exit within a second. --control: the sink goes on.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e8-stop-waits-for-a-sink.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
