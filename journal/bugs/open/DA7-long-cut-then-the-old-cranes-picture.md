# DA7. Long cut then the old cranes picture

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** Crane 1's video, of about 2,000 packets a second, is cut off for 22 s. Once it is back the desk gets crane 2, which its player must show. In the control the cut lasts 8 s.

**Cause.** The splice passes on a gap of over 32,768 numbers. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/da7-long-cut-then-the-old-cranes-picture.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
