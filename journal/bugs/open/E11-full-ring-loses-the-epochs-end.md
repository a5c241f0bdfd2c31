# E11. Full ring loses the epochs end

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A program stalls for 0.75 s of video, and the service reloads its stream. It must be told of every number of that epoch. --control: the messages are short, so that the ring is not full.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e11-full-ring-loses-the-epochs-end.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
