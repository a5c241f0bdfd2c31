# RA2. Upload pauses its own cranes video

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** Crane 3 has an upload of low priority that is too much for the centre's thread. Its video must not be paused for it (P11, P32, P112). With --control the same upload belongs to a seventh crane.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/record/ra2-upload-pauses-its-own-cranes-video.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
