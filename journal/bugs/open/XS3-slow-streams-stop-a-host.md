# XS3. Too many slow streams stop a host, and its standby is late

Status: open

Found by the outside test at the system's limits (a model), on real processes.

**How it shows.** At three times its capacity it delivers nothing, and the standby has at most 62% after 12 s.

**Cause,** from reading. A slow stream is never paused, and a rush counts no silence.

**Fix to try.** Let the line set whole connections aside, however slow. Count input that is read too late as lost time, in a rush too. No fix has been built.

[Its script](../../../tests/open-bugs/scale/xs3-slow-streams-stop-a-host-and-no-standby-helps.py) is expected to fail.
