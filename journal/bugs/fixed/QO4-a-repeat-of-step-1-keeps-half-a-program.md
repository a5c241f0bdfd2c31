# QO4. A repeat of the upgrade's first step kept half a program

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** After a full disk, the repeat succeeded with 5 of 28 MB, and the unit never started again.

**Cause.** The step took any file of that name for a whole copy.

**Fix.** It syncs the program and each unit, and then leaves a mark, for which it looks.

**Cost.** None.

**Test.** None in CI. The finder's script holds.
