# B15. A watcher gets no keyframe

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** The crane is 25 ms away, as over 5G. A desk that controls it is made a watcher, and its camera must be asked for a keyframe. In the control the desk is released a second before.

**Cause.** The switchboard knows its streams, but not the state of their connections. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/desks/b15-a-watcher-gets-no-keyframe.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
