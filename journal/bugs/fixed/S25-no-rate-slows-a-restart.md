# S25. With no rate, a receiver that was dead for a second resumes slowly

Status: fixed

**How it showed.** The swarm found it, in seed 2770000069, the one failure of 1,000. The ends are told no rates, and the receiver is dead for 1.2 s. The only good path has a queue of 1.5 s.
Commands then stall for 573 ms, where 500 are allowed. Without the lossy third path they stall for 2 s. No safety promise is broken.

The file also fails on each of the seeds 1 to 8, with 550 to 820 ms, and on none of them at 2b92335. It passes with the true rates, and if the receiver is dead for only 0.3 s.

**Cause.** With every path suspect, the plan asks for all repairs, and for filler. Repairs may go to 1.3 times the proven rate, and filler rises until a queue shows. But no report could show one, so the hop's queue grew for the whole outage.

**Fix.** Once a path has been failing and unreported for 100 ms, its repairs keep to the rate that it has carried, and its filler stops rising.

**Cost.** If only the way back is cut, a path has no repairs beyond the rate that it had proven.

**Test.** `crates/hawser-sim/tests/found/S25-*` was the expected failure, and failed on most seeds. Of 100 seeds, one still stalls the commands for 560 ms, which was not traced. All figures are from the simulator.
