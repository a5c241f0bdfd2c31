# OA6. Only fails on another centres desk

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** `hawser fleet --only` failed if it left a desk's centres with no crane.

**Cause.** A desk whose centres had no host left got a file with no peer.

**Fix.** It gets no file.

**Cost.** None known.

**Test.** `a_desk_whose_centre_is_left_with_no_crane_gets_no_file`. That fails with the program from before the fix.
