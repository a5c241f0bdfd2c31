# G9. Two way overflows silently

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** A two-way client on loopback asks once, and is busy while the server sends it 400 replies. Its socket has the usual 208 KiB. Each reply must be read, or be in a `lost` line. With --control the client reads all the time.

**Cause.** No one record has a message's outcome. Each adapter counts for itself, and silence counts as delivery. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g9-two-way-overflows-silently.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
