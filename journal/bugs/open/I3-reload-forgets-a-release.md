# I3. Reload forgets a release

Status: open

**Found by** the outside test of control (a model).

**The case that fails.** A reload at the console of a crane with no list drops a release that has not arrived yet, and the console drives again. The release is given in an outage. Then the path's `rate` is changed at the console. With --control there is no reload.

**Cause.** Not confirmed yet.

**Fix.** [An attempt](../../unmerged/README.md) is not merged.

**Test.** [Its script](../../../tests/open-bugs/control/i3-reload-forgets-a-release.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
