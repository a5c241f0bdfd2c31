# E5. New epoch gets the old losses

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** 50 of north's messages wait in a ring at a take. All of south's are delivered, so south must be told of no loss. --control: the program has read north's before the take.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e5-new-epoch-gets-the-old-losses.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
