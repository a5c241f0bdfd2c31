# ZD5. A repeat at a restarted host names the wrong route

Status: fixed

Found by the outside test of the fixes of control (a model). It came with the fix of [YD3](YD3-repeat-moves-a-direct-drive.md).

**How it showed.** The answer had `"direct": false`, while the drive stayed direct.

**Cause and fix.** The route was read before the assignment had waited for the desk's first note. The answer now names the route that it has taken. That costs nothing.

**Test.** None in the project. The outside test's script held afterwards.
