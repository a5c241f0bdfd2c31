# UC5. The survey printed `path` lines that the centre refused

Status: fixed

**Found by** the outside test of the operator's tools (a model).

**How it showed.** Two interfaces were surveyed towards one address. Both of the centre's lines had the same `listen`.

**Cause.** The survey's listener takes several paths at one address, and an endpoint does not.

**Fix.** A later path to the same address gets the next port that no path has, in both ends' lines. The survey says to open it. That port was not probed.

**Test.** `two_paths_to_one_address_get_lines_that_both_ends_take`, which failed before.
