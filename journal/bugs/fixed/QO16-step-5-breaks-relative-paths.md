# QO16. The upgrade's fifth step broke the shell's relative paths

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** After `cd v4`, commands found no certificate and no package.

**Cause.** The steps asked for no full paths.

**Fix.** They do.

**Cost.** None.

**Test.** None: only the steps' words changed.
