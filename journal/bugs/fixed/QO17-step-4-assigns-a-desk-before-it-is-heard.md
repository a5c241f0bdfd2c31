# QO17. The upgrade's fourth step assigned a desk before it was heard

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** The command failed with no effect, in one move of five.

**Cause.** The desk had only just started.

**Fix.** The step tries five times.

**Cost.** None.

**Test.** None in CI.
