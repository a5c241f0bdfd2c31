# YD4. A host with a slow wall clock spoils its drivers' tokens

Status: open

Found by the outside test of direct drives (a model), on real processes.

**How it shows.** The host restarts with its clock three days behind. At the relay's next restart its direct driver is cut off, and the obstacle blames the link or the secret.

**Cause,** from reading. The host dates new tokens by its own clock, and the desk takes any.

**Fix to try.** Let a desk keep the tokens that expire later, and name the clock in the obstacle. No fix has been built.

[Its script](../../../tests/open-bugs/drives/yd4-a-host-with-a-slow-clock-spoils-its-drivers-tokens.py) is expected to fail.
