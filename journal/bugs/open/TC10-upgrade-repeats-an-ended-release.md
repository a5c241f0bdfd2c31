# TC10. After the way back, the next upgrade repeats a release that a take has ended

Status: open; no time

Found by an outside test of upgrades, on real processes.

**How it shows.** A console releases a crane that is out of reach, goes back to c538f867, and takes the crane. Its next upgrade releases the crane. A take mends it.

**Cause,** by reading. The old program leaves the saved release as it is, and its take of a crane that it already has seems to begin no new term.

**A fix to try.** Notice that another program has run the file since. That alone does not show that it took the crane.
