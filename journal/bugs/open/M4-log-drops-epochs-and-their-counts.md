# M4. Log drops epochs and their counts

Status: open

**Found by** the outside test of a whole port's record (a model).

**The case that fails.** M4: once changes of the link or the target rate have used up a stream's limit, the log drops whole epochs, with their counts of sent, unconfirmed and refused messages. A crane's link drops out 40 times for 0.2 s. Then two consoles take it in turn, six times. With --control the link stays up.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/record/m4-log-drops-epochs-and-their-counts.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
