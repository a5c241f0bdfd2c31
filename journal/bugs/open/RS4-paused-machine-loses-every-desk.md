# RS4. Paused machine loses every desk

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** A desk keeps its crane when "anything is paused" (desks.md), also under the package's units. The centre's host runs under a real systemd. The whole machine, with its systemd, stands still for 3 s, as a virtual one does for a snapshot. With --control the pause is 1 s. With --no-watchdog it is 3 s, and the unit has `WatchdogSec=0`. It needs $PROJECT.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/restore/rs4-paused-machine-loses-every-desk.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
