# M5. Two slow relays trap a crane

Status: open

**Found by** the outside test of a whole port's record (a model).

**The case that fails.** M5: when the first two relays of a crane's pool are slow, it goes back and forth between them, and never tries the sound ones. The cranes have a spare, and the fibre is cut. Of four 5G relays, the one in use becomes 30 ms slower, and 6 s later the next. With --control only the first does.

**Cause.** The choice of a console, relay or address rests on evidence about something else. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/record/m5-two-slow-relays-trap-a-crane.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
