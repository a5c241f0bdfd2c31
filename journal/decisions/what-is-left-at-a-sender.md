# Little is left to remove at a sender, and a gateway asks less often

**The problem.** The cranes of `250-cranes-both-ways` take 13.3 µs a message, beside a limit of about 5.5. The centre takes 0.87 of 0.3.0's time in `trunked`, where the bar is 0.45, and 0.86 with UDP gateways, where it is 0.60.
Steps that [only hid latency](a-senders-cold-state.md) had lost most of their gain on a full machine. So we looked for work to remove. **We found 5.5% at the gateways, and about 1% elsewhere. All these bars are still missed.**

All figures are from a busy EPYC virtual machine, with 14 to 32 cranes on one thread. None is from a run at full size.

## Where the time goes

From profiles of dd1ad1fe with call graphs, with the fibre cut. The crane took 9.8 µs a message, and the centre of `trunked` about 6.8. The floors are [the earlier ones](a-senders-cold-state.md), or the kernel's measured time.

| µs a message | a crane | the centre of `trunked` | floor | what stands in the way |
| --- | --- | --- | --- | --- |
| the kernel's sends | 2.6 | 1.0 | the same | A crane's send takes 6 µs, and only a tenth of that is for its bytes. Half is loopback's way in, and a twelfth the route |
| reading: reports, receipts, commands and filler | 1.7 | 1.0 | | [the control plane](a-cheaper-control-plane.md) |
| choosing, coding and writing records | 1.6 | 1.2 | 0.55 | about 1,100 instructions for each record, and 40 cold lines of old symbols for each message |
| the ring, the seal and admission | 0.7 | 1.0 | 0.5 | the seal's three steps wait for each other |
| ticks | 0.7 | 0.5 | | the control plane |
| packing, and the hop's tags | 0.45 | 0.45 | 0.2 | the wire tags each byte once for each hop |
| fetching and noting footprints | 0.35 | 0.35 | | without the frame's, a sender takes 6 to 7% longer |
| sleeping; waking the application | 0.45; 0.3 | 0.5; none | | one of each in a turn |
| visits, deliveries and the rest | 0.95 | 0.8 | | no function has 1% |

One crane's sends in a second, by `strace`:

| | all paths up | the fibre cut | why it cannot go |
| --- | --- | --- | --- |
| frames | 736 | 496 | one for each path |
| short messages between two frames | 169 | 164 | In the next frame's run a short datagram goes last, so it would come about 4 ms later, and hold up that frame |
| Initials on the path that is cut | | 50 | see below |
| other control packets | 40 | 56 | |

Commands take about a fifth of the centre in `both-ways`, or 24 µs each. A third of that is sends, which the control packets share. Two fifths are the way from the ring to the records, and the rest is their timers' visits. The lanes and pacers have about 4 µs of it.

## What each change gains

Two labs ran at once on two cores each, and changed sides after each run. A role that has not changed then differs by 1 to 3%, and once by 8%.

| change | ratio of each pair | kept |
| --- | --- | --- |
| **A gateway's question serves a whole batch** | the centre with gateways: 0.94, 0.97, 0.96, 0.99, 0.95, 0.95. Over the relays' time in the same runs, 0.945 | yes |
| A lone short message is sealed without a copy, a repair looks up its symbols once, and an Initial allocates once | under 1% together, by profiles | yes |
| With those, a frame's footprint is noted every 16 visits, is joined, and leaves out cold fields. Symbols are prefetched four lines at a time | the cranes: 0.987, 0.991, 0.986, 0.997. The centre of `trunked`: 1.045, 1.022, 1.046, 1.016 | no: "Try a lasting footprint for frames, with joined notes" |
| Old symbols are prefetched for reading, into the first cache; into the second | 1.03, 0.96; 0.99, 1.04 | no |
| Footprints are prefetched for reading | 1.02, 1.04 | no |
| No prefetch of the outbox | 1.00 as the mean of twelve | no |
| A crane's thread sends at 40 KB in place of 512 | 1.00 as the mean of six | no |

The last four were switches of a few lines. What was kept gives the same output in the simulator, on eleven files with and without a budget.

**Our wrong guess was that a shorter footprint would be quicker.** Its own functions took 0.4% less, and those that use the state took more. Why is not traced.

## The gateway's question

A gateway asks `sock_diag` for its application's socket [before it sends](../bugs/fixed/G2-starting-application-loses-silently.md). That had never been timed. It took 15% of a centre, as much as the sends themselves.
A batch has 1.7 runs, since each short datagram ends one, and each run had a question of its own.

Now the later runs use the first one's answer, less the room that the earlier ones may have taken. With 24 cranes the questions fell from 13,100 a second to 7,850. The gateway still asks again:

- if the answer is over 100 µs old, or the rest of the batch is not sure to fit;
- after a failure or a frame of an event;
- if the stream names a controller, since a new socket must hear that name first.

The cost is that a socket which is replaced within those 100 µs can get the rest of the batch unasked. Before, that time was a few microseconds, or as long as the thread waited for its core.

## Not built

The gains are estimates from the profiles.

- *One answer for 10 ms:* 7% more of a centre with gateways, which would still take about 0.75. An application's restart would then have messages named late that it never got, and [G2](../bugs/fixed/G2-starting-application-loses-silently.md) came from a kept answer.
- *An Initial at every fifth tick, while another path works:* 1.8% of a crane during a cut. The path would come back up to 80 ms later.
- *One size for a shared trunk's datagrams that leave alone:* about 1% of a centre during a cut.
- *A way out of its own for commands.* It could save only the lanes' 4 µs, since the sends and the cold state stay.
