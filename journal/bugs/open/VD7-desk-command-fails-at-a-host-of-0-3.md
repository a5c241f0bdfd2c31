# VD7. The new `hawser desk control` fails at a host of 0.3

Status: open

Found by the outside test of the fixes of control (a model). The cause is from reading, and the fix is only proposed.

`restore`

- **Script.** `vd7-desk-command-fails-at-a-host-of-0-3.py`. It needs c538f867 in `$HAWSER_0_3`.
- **Promise.** CHANGELOG: each change of the APIs is listed. The package restarts nothing (P155), so each upgrade has this mix. `take`, `release` and `drain --console` work in it.
- **Shows.** "unknown field `listed_at`", and no assignment. 3 of 3.
- **Cause.** `commands/watch/desk.rs`, `assign`, always sends `listed_at`. `monitor/client.rs`, `assign`, lacks the fallback that a release has.
- **Fix.** Ask again with no date after a `BadRequest`.
- **c538f867**: only the mix has it.

**Test.** [Its script](../../../tests/open-bugs/restore/vd7-desk-command-fails-at-a-host-of-0-3.py) is expected to fail.
