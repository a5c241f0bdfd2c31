# B1. A clean stop loses the last messages

Status: open

**Found by** the outside test of desks (a model).

**The case that fails.** A crane writes a last frame and is stopped with SIGTERM. The recorder must get each message that the crane was told is confirmed, or its number. The control stops the crane 0.4 s later.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/desks/b1-a-clean-stop-loses-the-last-messages.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
