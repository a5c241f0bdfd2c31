# GD5. Junk at one path stops the others

Status: open

**Found by** the outside test of guards (a model).

**The case that fails.** An outsider with no key floods a centre's port of one path, with junk that looks like a crane's Initials. That crane's second path is clean, and must carry its video. In the control, the same junk names an id that nobody has.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/guards/gd5-junk-at-one-path-stops-the-others.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
