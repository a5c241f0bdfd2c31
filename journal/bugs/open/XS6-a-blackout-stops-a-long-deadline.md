# XS6. A short blackout stops a stream with a long deadline for seconds

Status: open

Found by the outside test at the system's limits (a model), on real processes.

**How it shows.** After 1 s, nothing comes for 5 s, and what it waited for is lost.

**Cause,** from reading. A gap earns repairs only at the path's usual ratio.

**Fix to try.** When the link returns, send what is unconfirmed again as sources, or tell the receiver at once that it is lost. No fix has been built.

[Its script](../../../tests/open-bugs/scale/xs6-a-short-blackout-stops-a-long-deadline-for-seconds.py) is expected to fail.
