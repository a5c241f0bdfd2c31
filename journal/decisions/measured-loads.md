# Tests of overload state their loads as shares of a measured capacity

**The problem.** `stalls.rs` fixed the number of cranes on a thread with fixed costs. With costs a tenth lower, a test of
an overload had none (98.5% on time). With a tenth more, a test of a thread that just keeps up fell from 100% to 91%. So
any change to the cost of a packet would have failed tests, in either direction, and said nothing by it.

| option | |
| --- | --- |
| Measure the capacity, and scale the number of cranes, as `overload.rs` did | One crane is 5% of the load. A protocol that is twice as cheap doubles the tests' time. Loads that are not video, such as a runaway crane, have no number to scale |
| **Measure the capacity, and scale the core's speed** until the old number of cranes fills it | Chosen. Every load keeps its meaning and its cost. On d1d6d5e9 the factor is exactly 1, so the rows play the very scenarios that the old tests did |

Five threads are measured: each end with video, a receiver with slow streams, and each end of the rig with no losses. The
search has steps of 3%. Three seeds put the limit within 1% of one another, and each thread's number lies in the middle of
a step, so that a shift of the random numbers leaves the factor alone. One test fails if a factor falls below 0.95.
Tests of idle and dead peers keep their absolute costs, since their claim is about a real core.

**With other costs in the model,** on d1d6d5e9 and one seed. Of the 71 tests, leaving out the one of the capacity itself:

| costs | pass | those that fail |
| --- | --- | --- |
| all 0.9 times | 71 | |
| all 1.1 times | 70 | the runaway stream costs a neighbour 0.7%. The capacity's own test fails too, as it should |
| all halved | 70 | the same, by 0.6% |
| only a send halved | 68 | the same, by 1.1%. Two senders with a quarter of a core fall just short: 6.3% of the video for 6.7%, and 98.3% of the commands for 98.5% |

No test lost its overload or gained one. What is left of a step, up to 1.5% of the load, is enough for the runaway stream
(D15), so that test passes by luck. In the second and last rows a sender that is just full also falls from 87% on time to 79%
and 78%. One run may do so, but eight would break the limit of 81% (D13). A change to one cost alone changes the mix, which no single factor undoes.

**The bars at four times the load** were dropped by the test, but at a sender. The receiver keeps them on eight seeds. A relay
does not: on 5 of 16 it misses 3 to 12% of the commands, where the only seed that anybody had looked at missed 0.14% (D13).

Two figures had a ceiling for D13, and keep their limits on all 16 and all 64 recorded seeds. They now have the limits.

**The time hardly fell.** The profile of a run is flat: the simulator's own links take about a tenth. Rows that played the
same scenario now share it, which saves five of about 80 runs for each seed. Fewer seeds or shorter runs would be less strict.
