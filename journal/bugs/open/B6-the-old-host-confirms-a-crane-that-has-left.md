# B6. The old host confirms a crane that has left

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** A crane and its desk move to the other centre. Three seconds later the old host is asked to let another desk watch that crane. It must refuse, and leave that desk as it is. The control moves the desk a second after the crane.

**Cause.** The switchboard knows its streams, but not the state of their connections. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/desks/b6-the-old-host-confirms-a-crane-that-has-left.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
