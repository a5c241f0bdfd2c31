# G4. Group echoes after a thread move

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** A centre carries one multicast group both ways for each of three cranes. For a few seconds, video keeps a thread two thirds busy. Afterwards, with no load, each crane's device sends 50 datagrams to its group. None may come back to that crane. With --control the centre has one thread, so no connection moves to another.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g4-group-echoes-after-a-thread-move.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
