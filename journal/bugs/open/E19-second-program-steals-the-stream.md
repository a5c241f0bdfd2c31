# E19. Second program steals the stream

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A program sends commands, and a spare tries for the same stream until it is free. The service restarts ten times. The first program never closes or ends, so the stream must stay its own. --control: the spare tries only once.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e19-second-program-steals-the-stream.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
