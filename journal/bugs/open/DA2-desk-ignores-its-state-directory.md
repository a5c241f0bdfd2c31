# DA2. Desk ignores its state directory

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** A desk's file is on a read-only mount, as in a container, and its `state_directory` is on a volume. It restarts, and gets crane 2. Its player must show that. In the control the file's own folder can be written. `--gstreamer` takes that player for ffmpeg.

**Cause.** The saved source ignores `state_directory`. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/da2-desk-ignores-its-state-directory.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
