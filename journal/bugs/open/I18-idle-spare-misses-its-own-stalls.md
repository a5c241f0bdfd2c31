# I18. Idle spare misses its own stalls

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A standby to which no application writes does not notice its own stalls, and takes the crane from a controller that is no worse. Both consoles are stopped together, for 0.25 s in every 0.4 s. With --control the standby's application writes, in vain, all the time.

**Cause.** The choice of a console, relay or address rests on evidence about something else. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/control/i18-idle-spare-misses-its-own-stalls.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
