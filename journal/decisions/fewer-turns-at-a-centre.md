# Fewer turns at a centre: built, and taken out

**The problem** is that of [the profile-guided builds](profile-guided-builds.md): 7.5 µs a message, and a bar of 5.4.

## What was tried

| change | gain at the centre | |
| --- | --- | --- |
| "Give a timer for repairs or repeats no visit" | about 1.5%, by a profile; not timed alone | kept. 17 scenarios of the simulator play bit for bit as before |
| "Take fewer turns on a thread that is half busy" | with the first and the next, 0.68 of 0.3.0's time for 0.70, at full size | taken out |
| "Leave the symbol after the newest to the poll" | about 1.3%, by estimate | taken out |
| "Do not read sooner for one repaired message" | 0.94 and 0.97 in the two quietest of five pairs at full size; 1.00 to 1.04 in the others | taken out |

All four took 0.94 to 0.99 in four pairs, on a machine whose hypervisor took up to a third. Both builds missed 6% or more there.

**Why they are out.** With the first three, two of the 461 tests in `adversity` failed. `true_equations_are_no_worse_than_a_cut_on_a_nearly_full_thread` became better than its record.
`a_stall_does_not_hide_the_start_of_an_overload_from_a_sender` had its alarm 42 ms later after a stall, where 25 are allowed. That is not traced.
`stalls`, `overload` and `overload_bars` passed. So the gain is there for whoever traces that one test.

## What sets the length of a turn

- **A cliff.** In a cut, the commands' interval falls just under the reading's 2.5 ms. The thread then takes two turns for each reading: 750 a second in place of 400, with 24 cranes. The second change rounds that away.
- **At full size, the least of 32 cranes.** These are means over the turns of two threads in the cut, on a machine with some stolen time, with the second change:

| the limit of | ms |
| --- | --- |
| the time of the reading itself; the sockets; holes | 2.45 to 2.5; 2.5; 2.3 to 2.5 |
| the slack of each stream's last message | 1.5 to 2.0 |
| the commands' slack | 1.2 to 1.7 |

**Our wrong guess** was that the thread's busy share sets the interval there. It is the slack: among 32 streams, some last message has nearly always been repaired.

**Not built:** reading in every second turn, at 4.6 ms, for about 7%. Video's median would be 1.8 ms over 0.3.0's, and the overload line takes a wait of 3.2 ms for a queue.

## Where the time goes

From a profile with call stacks at full size, with the fibre cut: 18,687 samples, on an EPYC with AVX2 alone. The build had thin LTO, no profile and the first three changes, and took 7.9 µs.
The floors are the estimates of [the way in](a-receivers-cold-state.md) and [the control plane](a-cheaper-control-plane.md). The kernel's measured time counts as its own floor.

| µs a message | now | floor | what stands in the way |
| --- | --- | --- | --- |
| the kernel: reading; sending with the packing; waking the application; sleeping | 0.60; 0.47; 0.25; 0.20 | 1.5 | All but the copy follow the number of turns |
| datagrams: tags and sorting | 0.43 | 0.1 | A message brings 2.3 datagrams, and the wire gives each a SipHash |
| runs: heads, the cipher, the window, decoding | 1.44 | 0.5 | A run has two new messages to pay for 70 cold lines. The cipher is a fifth |
| deliveries | 0.81 | 0.3 | 110 cold lines for five messages, and the ring's are another core's |
| control packets that it reads | 1.00 | 0.4 for both | 95 a second for each crane. The clock's check is a third, and the reports a quarter |
| ticks, with the commands that they ride with | 0.73 | | [Rarer ticks failed](calm-connections.md) |
| the other commands | 0.70 | 0.5 for both | Each takes the video's way out |
| visits; timers that only send | 0.69; 0.23 | | A command is repeated on each path, at times of its own |
| the rest | 0.35 | | |

Across these rows, prefetching takes 10%, and copies outside the kernel 3.6%. Single runs without some of the footprints were no quicker, but that machine was too noisy to show more.
**To reach 5.4 takes a compact state for each path and stream, and fewer control packets.** The first is a rewrite, and the second weakens the clock's check.
