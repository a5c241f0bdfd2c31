# QO12. A port that had gone back could not upgrade again

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** Its machines refused the new `v4` as an old backup, and step 4 left a crane with no service.

**Cause.** The way back deleted the output whose runs the machines remember.

**Fix.** It keeps that, and step 2 goes on with it.

**Cost.** None.

**Test.** None in CI. The finder's script holds with the new way back.
