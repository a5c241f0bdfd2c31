# TC10. After the way back, the next upgrade repeats a release that a take has ended

Status: a limit

Found by an outside test of upgrades, on real processes.

**How it shows.** A console releases a crane that is out of reach, goes back to c538f867, and takes the crane. Its next upgrade releases the crane. A take mends it.

**Cause.** The old program ignores the saved release, leaves it as it is, and resumes with no take. Its take is then of a crane that it already has, for which it sends no Take frame and saves nothing.
That was played with a list and without. The take began no epoch, and changed no record on the disk or in the memory of either end.

So the upgraded console and the crane find the same whether or not there was a take. If there was none, the release is the last command, and must hold.

| weighed, and not built | why not |
| --- | --- |
| drop the release if another program has run the file | it loses the release where no take was given, even if that program never reached the crane |
| begin a term whenever a console resumes with none | it loses the release where the old program only resumed, and does nothing for a release with no term |

Compare-and-set does not change that. It orders the commands that reach the crane, and this take never does.

The crane stops, which is the safe one of the two errors. A take before the way back, or after the next upgrade, mends it. A confirmed release is not affected, since the take after it begins a term.

[The manual](../../../docs/limits.md#commands-that-err-towards-a-stop) lists it.
