# What is left at the ends

**The problem.** In `250-cranes-both-ways` a centre took 0.69 of 0.3.0's time, and the cranes 0.93. The aims are 0.50 for the centre and 0.66 for all roles. **Both are missed.**
We tried twenty changes, and kept one, which gains a centre 1.3% at most. [One machine](../runs/one-machine-after-the-fixes.md) has the runs at full size, and [the relays](a-relays-crossings.md) their own trials.

## How each was measured

Two runs of one build differ by 2% on a quiet machine, and by a fifth on a shared one. That hides every step that is left.
So ac20869c flips sixteen switches at random every 100 ms, inside each end. A profile counts the samples of each 100 ms, and a regression on the differences of neighbouring intervals gives each switch's share.
Two runs of 100 s with 200 cranes and the fibre cut, on a quiet EPYC of 32 cores, are good to 0.2%. That build has thin LTO and no profile.

| % of the time | the centre | the cranes | |
| --- | --- | --- | --- |
| **a dense row waits for the poll** | **-1.3** | -0.1 | kept, in a narrower form |
| a turn may last an eighth longer than its commands allow | -2.5 | -0.2 | no: commands then wait longer |
| a repaired message does not shorten the turns (110fe077) | -0.1 | -0.1 | no |
| a turn may read for 2 ms | -0.2 | -0.2 | no |
| a ring's reader is woken only at the end of a turn | -0.2 | +0.1 | no |
| a footprint's own notes are fetched together | -0.1 | 0.0 | no |
| a command's footprint is noted only now and then | 0.0 | 0.0 | no |
| a dense repair's symbols are fetched into the second cache | +0.1 | -0.5 | no: too little for another unsafe instruction |
| no footprint for ticks | -0.4 | -0.5 | see below |
| none for control packets; reports; visits; the clock's samples; timers | +0.1; -0.1; 0.0; -0.1; +0.2 | within 0.1 | see below |
| none for deliveries | +1.2 | +0.2 | no |
| a ring's writer fetches nothing ahead | +0.4 | -0.1 | no |

**The dense row's first form cost misses.** While such a row waited, all others did too. `a_nearly_full_receiver_misses_nothing_that_is_sent_after_a_stall` failed, and on 64 seeds it missed 0.142 ± 0.035%, for 0.059 ± 0.009.
Now a row waits only if it is the one determined row, and its symbol is the newest. That misses 0.066 ± 0.011% on 128 seeds. **Its gain was not timed again,** and the tables of 327a1472 have the first form.

These change the delay, so they were played by turns, with 250 cranes (4bb68989):

| | the centre's time | median delay, ms: video; commands | video missed, % |
| --- | --- | --- | --- |
| as it is | 1 | 33.7, 33.4; 30.7, 30.5 | 0.024, 0.019 |
| the number of turns for each reading is rounded | 0.98, 0.99 | 34.0, 33.9; 31.2, 31.1 | 0.028, 0.025 |
| one turn for each reading, up to 4 ms apart | 0.92, 0.91 | 34.8, 34.6; 32.0, 31.8 | 0.041, 0.037 |
| every row waits for the poll | 1.00, 1.02 | as it is | 0.031, 0.022 |

The times are ratios to the relays' in the same run. **So a tenth can be bought with 1.3 ms of the commands' delay and nearly twice the misses.** Misses come first, so we did not.

**The footprints of the control plane gain nothing on a full machine.** They stay, since they [gained a sixth](a-cheaper-control-plane.md) for idle cranes on a machine with spare cores, which is how a centre should run.

## What stands in the way

A profile of a centre with call stacks and inlined functions, with 24 cranes and the fibre cut:

| % | | why it stays |
| --- | --- | --- |
| 20 | the kernel: reading, sending, sleeping, and waking the application | It follows the bytes and the number of turns |
| 20 | runs: tags, the cipher, the window and decoding | A message brings 2.3 datagrams, and with the fibre cut none can be left out |
| 13 | control packets | 95 a second for each crane. [Fewer made messages silently late](calm-connections.md) |
| 15 | commands and ticks | Each command leaves with its repeats and filler, which carry it through a burst |
| 13 | deliveries, and fetching for them and for runs | Memory: the largest single line of our code is the prefetch, with 7% |
| 19 | visits, timers, datagrams' tags, and the rest | No function has 2% |

To reach 0.50, over a quarter must go. Without any control packet and any tick, a centre would still miss it.

## Wrong guesses

- *The repaired messages set the length of a turn.* On four cores that change seemed to gain 3%, which was noise. At full size the commands and the thread's busy share set it.
- *Most questions of the clock's check are about its newest samples,* so that a search from the end would be quicker (2536e068). They are not, and its share stayed at 5%.
- *The misses of the first second are new, and come from moving the heap onto huge pages.* A move stops a worker for 1.2 ms. But they come without huge pages too, and 0.3.0 has ten times as many.
  The lab puts 32 cranes on one thread, which is then 90 to 100% busy, and the first half second costs a sixth more than later ones. A real crane has a thread of its own.
- *One thread of a centre is full, since connections are placed by their ids.* The fullest ran for 49% of the time with 250 cranes, and 67% with 320.
