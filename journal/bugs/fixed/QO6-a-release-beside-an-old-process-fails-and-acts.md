# QO6. On a host with both releases, a desk's release failed and had acted

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** `hawser desk release` ended the drive, printed only the old process's refusal, and exited with 1.

**Cause.** That refusal hid the word of the host that hears the desk.

**Fix.** It is then a warning.

**Cost.** None.

**Test.** None in CI. The finder's script holds.
