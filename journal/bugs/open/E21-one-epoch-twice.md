# E21. One epoch twice

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A program that is a little behind has no free descriptor for a moment, just as it takes a second stream. Its first stream must still give each number once. --control: it has descriptors.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e21-one-epoch-twice.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
