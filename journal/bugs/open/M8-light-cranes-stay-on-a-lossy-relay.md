# M8. Light cranes stay on a lossy relay

Status: open

**Found by** the outside test of a whole port's record (a model).

**The case that fails.** M8: cranes with little traffic stay on a relay that loses 40% for far longer than 2 s, also after a busy neighbour has left it and named it sick. With --control the relay becomes 25 ms slower, and loses nothing more.

**Cause.** The choice of a console, relay or address rests on evidence about something else. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/record/m8-light-cranes-stay-on-a-lossy-relay.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
